package tidewater.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;

/**
 * Keys and values as strings, for any thread. A byte that is not UTF-8 becomes a lone surrogate and
 * back, so different keys stay apart, and what was read can be written again.
 */
public final class Text {
  private static final int ESCAPE = 0xdc00;

  private Text() {}

  public static String of(ByteString bytes) {
    if (bytes.isValidUtf8()) {
      return bytes.toStringUtf8();
    }
    var rest = bytes.asReadOnlyByteBuffer();
    var text = CharBuffer.allocate(bytes.size());
    var decoder = UTF_8.newDecoder();
    while (decoder.decode(rest, text, true).isError()) {
      text.put((char) (ESCAPE + Byte.toUnsignedInt(rest.get())));
    }
    return text.flip().toString();
  }

  public static ByteString bytes(String text) {
    var rest = CharBuffer.wrap(text);
    var bytes = ByteBuffer.allocate(3 * text.length());
    var encoder = UTF_8.newEncoder();
    while (encoder.encode(rest, bytes, true).isError()) {
      int escaped = rest.get() - ESCAPE;
      if (escaped < 0x80 || escaped > 0xff) {
        throw new IllegalArgumentException("the text has half of a surrogate pair");
      }
      bytes.put((byte) escaped);
    }
    return ByteString.copyFrom(bytes.flip());
  }

  /** The bytes of a key or a name, which must not be empty. */
  public static ByteString key(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("a key or a name must not be empty");
    }
    return bytes(text);
  }
}

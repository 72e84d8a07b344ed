package tidewater.internal;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** TLS settings from PEM files, which may be renewed in place. */
public final class Tls {
  private static final Pattern KEY_BLOCK =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END PRIVATE KEY-----");

  private final Path ca;
  private final Path certificate;
  private final Path key;
  private byte[][] contents;
  private volatile SslContext context;

  /** Reads the files, on the user's thread. The authority may be null, or both of the others. */
  public Tls(Path ca, Path certificate, Path key) {
    this.ca = ca;
    this.certificate = certificate;
    this.key = key;
    load();
  }

  SslContext context() {
    return context;
  }

  /** Reads the files every second. Files that fail to load leave the last good ones in use. */
  void keepCurrent(Loop loop) {
    var reading = loop.root.child();
    reading.afterFailures(() -> {
      keepCurrent(loop);
      reading.end();
    });
    readLater(reading);
  }

  private void readLater(Scope reading) {
    reading.after(Time.SECOND, () -> Loop.CALLBACKS.execute(() -> {
      try {
        load();
      } catch (IllegalArgumentException bad) {
        Loop.LOG.warning(bad.getMessage());
      }
      reading.execute(() -> readLater(reading));
    }));
  }

  private synchronized void load() {
    try {
      byte[][] found = {read(ca), read(certificate), read(key)};
      if (!Arrays.deepEquals(found, contents)) {
        context = Pem.parse(found[0], found[1], found[2]);
        contents = found;
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException bad) {
      var files = Stream.of(ca, certificate, key).filter(Objects::nonNull).toList();
      throw new IllegalArgumentException("cannot load " + files + ": " + bad, bad);
    }
  }

  private static byte[] read(Path file) throws IOException {
    return file == null ? null : Files.readAllBytes(file);
  }

  /**
   * Netty's PEM reader, which only subclasses may call. Unlike gRPC's, it skips blocks of other
   * kinds, and refuses a file that has none of the right kind.
   */
  private abstract static class Pem extends SslContext {
    static SslContext parse(byte[] ca, byte[] certificate, byte[] key)
        throws IOException, GeneralSecurityException {
      // Netty's own provider knows neither Ed25519 nor P-521.
      var builder = GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.JDK);
      if (ca != null) {
        builder.trustManager(toX509Certificates(new ByteArrayInputStream(ca)));
      }
      if (certificate != null) {
        var chain = toX509Certificates(new ByteArrayInputStream(certificate));
        var secret = privateKey(key, chain[0].getPublicKey().getAlgorithm());
        if (!isPair(secret, chain[0].getPublicKey())) {
          throw new KeyException("the key is not the certificate's");
        }
        builder.keyManager(secret, chain);
      }
      return builder.build();
    }

    private static PrivateKey privateKey(byte[] pem, String kind) throws GeneralSecurityException {
      var block = KEY_BLOCK.matcher(new String(pem, StandardCharsets.US_ASCII));
      if (!block.find()) {
        throw new KeyException("there is no private key in PKCS #8");
      }
      var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1)));
      return KeyFactory.getInstance(kind).generatePrivate(encoded);
    }

    private static boolean isPair(PrivateKey secret, PublicKey known)
        throws GeneralSecurityException {
      var kind = known.getAlgorithm();
      var schemes = Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");
      var signature = Signature.getInstance(schemes.getOrDefault(kind, kind));
      signature.initSign(secret);
      // Java 17 takes no Ed25519 signature of an empty message.
      signature.update((byte) 0);
      var signed = signature.sign();
      signature.initVerify(known);
      signature.update((byte) 0);
      return signature.verify(signed);
    }
  }
}

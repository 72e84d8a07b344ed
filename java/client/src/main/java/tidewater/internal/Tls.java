package tidewater.internal;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** TLS settings from PEM files, which may be renewed in place. */
public final class Tls {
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
    loop.root.after(Time.SECOND, () -> Loop.CALLBACKS.execute(() -> {
      try {
        load();
      } catch (IllegalArgumentException bad) {
        Loop.LOG.warning(bad.getMessage());
      }
      loop.execute(() -> keepCurrent(loop));
    }));
  }

  private synchronized void load() {
    try {
      byte[][] found = {read(ca), read(certificate), read(key)};
      if (!Arrays.deepEquals(found, contents)) {
        context = Pem.parse(found[0], found[1], found[2]);
        contents = found;
      }
    } catch (IOException | GeneralSecurityException bad) {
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
      var builder = GrpcSslContexts.forClient();
      if (ca != null) {
        builder.trustManager(toX509Certificates(new ByteArrayInputStream(ca)));
      }
      if (certificate != null) {
        var chain = toX509Certificates(new ByteArrayInputStream(certificate));
        var secret = toPrivateKey(new ByteArrayInputStream(key), null);
        if (!isPair(secret, chain[0].getPublicKey())) {
          throw new KeyException("the key is not the certificate's");
        }
        builder.keyManager(secret, chain);
      }
      return builder.build();
    }

    private static boolean isPair(PrivateKey secret, PublicKey known)
        throws GeneralSecurityException {
      var kind = known.getAlgorithm();
      var schemes = Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA");
      var signature = Signature.getInstance(schemes.getOrDefault(kind, kind));
      signature.initSign(secret);
      var signed = signature.sign();
      signature.initVerify(known);
      return signature.verify(signed);
    }
  }
}

package tidewater;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import tidewater.internal.Settings;
import tidewater.internal.Tls;

/** The settings of a {@link Client}, which copies them. Build it on one thread. */
public final class Config {
  private static final Duration LONGEST = Duration.ofDays(365);

  Duration timeout = Duration.ofSeconds(10);
  Duration staleAfter = Duration.ofSeconds(10);

  private final List<String> endpoints;
  private boolean areFixed;
  private Path ca;
  private Path certificate;
  private Path key;
  private String user;
  private Supplier<String> password;

  /** Takes "HOST:PORT", "http://HOST:PORT" or "https://HOST:PORT", separated by commas. */
  public Config(String endpoints) {
    this.endpoints = Arrays.stream(endpoints.split(",", -1)).map(String::strip).toList();
  }

  /** Keeps the client from falling back on other nodes that the cluster names. */
  public Config fixedEndpoints() {
    areFixed = true;
    return this;
  }

  /** Turns TLS on, and trusts the authorities in a PEM file instead of the JVM's. */
  public Config ca(Path file) {
    ca = Objects.requireNonNull(file);
    return this;
  }

  /** Turns TLS on, and presents a certificate. Both are PEM files, with the key in PKCS #8. */
  public Config certificate(Path certificate, Path key) {
    this.certificate = Objects.requireNonNull(certificate);
    this.key = Objects.requireNonNull(key);
    return this;
  }

  public Config login(String user, String password) {
    Objects.requireNonNull(password, "a login needs a password");
    return login(user, () -> password);
  }

  /** Asks for the password at each login, so it can change while the client runs. */
  public Config login(String user, Supplier<String> password) {
    this.user = Objects.requireNonNull(user);
    this.password = Objects.requireNonNull(password);
    return this;
  }

  /**
   * How long the calls of {@link Keys} and {@link Session#tryLock(String)} wait. By default 10 s.
   */
  public Config timeout(Duration timeout) {
    this.timeout = checked("the timeout", timeout, Duration.ofMillis(1));
    return this;
  }

  /** The age from which a {@link Snapshot} is stale. By default 10 s. */
  public Config staleAfter(Duration age) {
    staleAfter = checked("staleAfter", age, Duration.ofSeconds(1));
    return this;
  }

  Settings settings() {
    boolean isSecure =
        ca != null || key != null || endpoints.stream().anyMatch(one -> one.startsWith("https://"));
    var nodes = endpoints.stream().map(one -> parse(one, isSecure ? "https" : "http")).toList();
    return new Settings(
        nodes, areFixed, isSecure ? new Tls(ca, certificate, key) : null, user, password);
  }

  private static URI parse(String endpoint, String scheme) {
    if (!endpoint.matches("(https?://)?([\\w.-]+|\\[[0-9a-fA-F:.]+]):[1-9][0-9]{0,4}/?")) {
      throw new IllegalArgumentException("the endpoint \"" + endpoint + "\" is not HOST:PORT");
    }
    var uri = URI.create(endpoint.contains("://") ? endpoint : scheme + "://" + endpoint);
    if (uri.getHost() == null || uri.getPort() > 65535) {
      throw new IllegalArgumentException("the endpoint " + endpoint + " has a bad host or port");
    }
    if (!uri.getScheme().equals(scheme)) {
      throw new IllegalArgumentException("TLS is on, but the endpoint " + endpoint + " is plain");
    }
    return uri;
  }

  static long ttlSeconds(Duration ttl) {
    return checked("the TTL", ttl, Duration.ofSeconds(1)).minusNanos(1).toSeconds() + 1;
  }

  private static Duration checked(String name, Duration span, Duration least) {
    if (span.compareTo(least) < 0 || span.compareTo(LONGEST) > 0) {
      throw new IllegalArgumentException(
          name + " must be from " + least.toMillis() + " ms to a year");
    }
    return span;
  }
}

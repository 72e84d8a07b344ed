package tidewater.internal;

import io.grpc.Metadata;
import java.util.Objects;

/**
 * The metadata of a client's calls.
 *
 * <p>A restored cluster names its generation in each reply, as text that sorts by age. The client
 * sends the greatest that it has seen, so the clusters that were superseded refuse its calls.
 */
final class Headers {
  static final Metadata.Key<String> PATIENT = key("tidewater-patient");

  private static final Metadata.Key<String> ABILITIES = key("tidewater-client");
  private static final Metadata.Key<String> GENERATION = key("tidewater-generation");
  private static final Metadata.Key<String> REQUIRE_LEADER = key("hasleader");
  private static final Metadata.Key<String> SERVER = key("server");
  private static final Metadata.Key<String> TOKEN = key("token");
  private static final Metadata.Key<String> VIA = key("via");

  private String generation = "";

  static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  /** The token is empty without a login. */
  Metadata forCall(String token) {
    var headers = new Metadata();
    headers.put(ABILITIES, "moves, resumes, ttl");
    // A node that has no leader then refuses the call, where it would otherwise hold it.
    headers.put(REQUIRE_LEADER, "true");
    if (!generation.isEmpty()) {
      headers.put(GENERATION, generation);
    }
    if (!token.isEmpty()) {
      headers.put(TOKEN, token);
    }
    return headers;
  }

  static boolean showProxy(Metadata reply) {
    return reply.containsKey(SERVER) || reply.containsKey(VIA);
  }

  /** It is empty unless the cluster was restored. */
  static String generationIn(Metadata reply) {
    return Objects.toString(reply.get(GENERATION), "");
  }

  void learn(String named) {
    if (named.compareTo(generation) > 0) {
      generation = named;
    }
  }

  /** A generation ends with the id of the first cluster of its line. */
  boolean isInLine(String named, long ownCluster) {
    var own = generation.isEmpty() ? String.format("-%016x", ownCluster) : generation;
    return named.endsWith(own.substring(Math.max(own.indexOf('-'), 0)));
  }
}

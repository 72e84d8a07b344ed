package tidewater.internal;

import java.net.URI;
import java.util.List;
import java.util.function.Supplier;

/** How to reach the cluster. TLS and the login are null if they are not used. */
public record Settings(
    List<URI> endpoints, boolean areFixed, Tls tls, String user, Supplier<String> password) {}

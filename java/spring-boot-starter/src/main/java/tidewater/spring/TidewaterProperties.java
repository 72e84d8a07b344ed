package tidewater.spring;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import tidewater.Config;
import tidewater.Plan;

/** The properties under "tidewater", which docs/java.md describes. */
@ConfigurationProperties("tidewater")
public record TidewaterProperties(String[] endpoints, Path ca, Path certificate, Path key,
    String user, String password, @DefaultValue("10s") Duration ttl, String service, String address,
    String id, boolean fixedEndpoints) {
  public TidewaterProperties {
    if (endpoints == null) {
      throw new IllegalArgumentException("set tidewater.endpoints");
    }
    requireBoth("certificate", certificate, "key", key);
    requireBoth("user", user, "password", password);
    requireBoth("service", service, "address", address);
  }

  Config config() {
    var config = new Config(String.join(",", endpoints));
    if (fixedEndpoints) {
      config.fixedEndpoints();
    }
    if (ca != null) {
      config.ca(ca);
    }
    if (certificate != null) {
      config.certificate(certificate, key);
    }
    return user == null ? config : config.login(user, password);
  }

  Plan registration() {
    return new Plan(ttl).register(service, Objects.requireNonNullElse(id, address), address);
  }

  /** Leaves the password out. */
  @Override
  public String toString() {
    return "Tidewater at " + String.join(",", endpoints);
  }

  private static void requireBoth(String name, Object value, String otherName, Object other) {
    if ((value == null) != (other == null)) {
      throw new IllegalArgumentException(
          "set both tidewater." + name + " and tidewater." + otherName + ", or neither");
    }
  }
}

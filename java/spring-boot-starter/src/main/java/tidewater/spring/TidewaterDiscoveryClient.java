package tidewater.spring;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.springframework.boot.json.BasicJsonParser;
import org.springframework.boot.json.JsonParseException;
import org.springframework.cloud.client.DefaultServiceInstance;
import org.springframework.cloud.client.ServiceInstance;
import org.springframework.cloud.client.discovery.DiscoveryClient;
import tidewater.Client;
import tidewater.Entry;
import tidewater.Range;
import tidewater.View;

/**
 * Follows each service from its first look-up, so later ones make no call and outlast an outage.
 */
public final class TidewaterDiscoveryClient implements DiscoveryClient, AutoCloseable {
  /** URI finds no host in a name with an underscore. */
  private static final Pattern AUTHORITY =
      Pattern.compile("(?:.*@)?(\\[.+]|[\\w.-]+)(?::([0-9]{1,5}))?");

  private final Client client;
  private final Map<String, View> views = new ConcurrentHashMap<>();

  public TidewaterDiscoveryClient(Client client) {
    this.client = client;
  }

  @Override
  public String description() {
    return "Tidewater";
  }

  @Override
  public List<ServiceInstance> getInstances(String service) {
    var entries = view(service).snapshot().entries().values();
    return entries.stream().flatMap(entry -> instance(service, entry)).toList();
  }

  @Override
  public List<String> getServices() {
    return Blocking.unchecked(client::services);
  }

  @Override
  public void close() {
    views.values().forEach(View::close);
  }

  private View view(String service) {
    if (!views.containsKey(service)) {
      var opened = Blocking.unchecked(() -> client.tryView(Range.service(service)));
      if (views.putIfAbsent(service, opened) != null) {
        opened.close();
      }
    }
    return views.get(service);
  }

  /** Empty unless the value is a host, perhaps with a port, or a URL, or has one in etcd's form. */
  private static Stream<ServiceInstance> instance(String service, Entry entry) {
    try {
      var address = entry.value();
      if (address.startsWith("{")) {
        address = Objects.toString(new BasicJsonParser().parseMap(address).get("Addr"), "");
      }
      var uri = new URI(address.contains("://") ? address : "http://" + address);
      var authority = AUTHORITY.matcher(Objects.toString(uri.getRawAuthority(), ""));
      if (!authority.matches()) {
        return Stream.empty();
      }
      boolean isSecure = "https".equals(uri.getScheme());
      var port = Objects.toString(authority.group(2), isSecure ? "443" : "80");
      var id = entry.key().split("/", 4)[3];
      return Stream.of(new DefaultServiceInstance(
          id, service, authority.group(1), Integer.parseInt(port), isSecure));
    } catch (URISyntaxException | JsonParseException noAddress) {
      return Stream.empty();
    }
  }
}

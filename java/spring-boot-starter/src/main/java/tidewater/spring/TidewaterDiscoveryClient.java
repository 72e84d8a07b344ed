package tidewater.spring;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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

  /** Empty unless the value is a host, perhaps with a port, or a URL. */
  private static Stream<ServiceInstance> instance(String service, Entry entry) {
    try {
      var uri = new URI(entry.value().contains("://") ? entry.value() : "http://" + entry.value());
      boolean isSecure = "https".equals(uri.getScheme());
      int port = uri.getPort() >= 0 ? uri.getPort() : isSecure ? 443 : 80;
      var id = entry.key().split("/", 4)[3];
      return Stream.ofNullable(uri.getHost())
          .map(host -> new DefaultServiceInstance(id, service, host, port, isSecure));
    } catch (URISyntaxException noAddress) {
      return Stream.empty();
    }
  }
}

package tidewater.spring;

import java.util.List;
import java.util.concurrent.Callable;
import org.springframework.cloud.client.ServiceInstance;
import org.springframework.cloud.client.discovery.DiscoveryClient;
import org.springframework.cloud.client.discovery.ReactiveDiscoveryClient;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;

/** With WebFlux on the class path, Spring Cloud's load balancer asks only clients of this kind. */
final class TidewaterReactiveDiscoveryClient implements ReactiveDiscoveryClient {
  private final DiscoveryClient blocking;

  TidewaterReactiveDiscoveryClient(DiscoveryClient blocking) {
    this.blocking = blocking;
  }

  @Override
  public String description() {
    return blocking.description();
  }

  @Override
  public Flux<ServiceInstance> getInstances(String service) {
    return offTheEventLoop(() -> blocking.getInstances(service));
  }

  @Override
  public Flux<String> getServices() {
    return offTheEventLoop(blocking::getServices);
  }

  private static <T> Flux<T> offTheEventLoop(Callable<List<T>> lookUp) {
    return Mono.fromCallable(lookUp)
        .subscribeOn(Schedulers.boundedElastic())
        .flatMapIterable(all -> all);
  }
}

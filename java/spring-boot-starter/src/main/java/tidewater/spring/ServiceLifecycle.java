package tidewater.spring;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ApplicationListener;
import org.springframework.context.SmartLifecycle;
import tidewater.Client;
import tidewater.Instance;
import tidewater.Plan;

/**
 * Lists the service once its runners have finished, and unlists it before its web server drains.
 */
final class ServiceLifecycle implements SmartLifecycle, ApplicationListener<ApplicationReadyEvent> {
  private final ApplicationContext context;
  private final Client client;
  private final Plan plan;
  private volatile boolean isRunning;
  private final AtomicBoolean isReady = new AtomicBoolean();
  private final AtomicReference<Instance> instance = new AtomicReference<>();

  ServiceLifecycle(ApplicationContext context, Client client, Plan plan) {
    this.context = context;
    this.client = client;
    this.plan = plan;
  }

  /** A context that is stopped and started again is not called ready a second time. */
  @Override
  public void start() {
    isRunning = true;
    if (isReady.get()) {
      join();
    }
  }

  /** A child context's events come here too. */
  @Override
  public void onApplicationEvent(ApplicationReadyEvent ready) {
    if (ready.getApplicationContext() == context && !isReady.getAndSet(true) && isRunning) {
      join();
    }
  }

  @Override
  public void stop() {
    isRunning = false;
    Optional.ofNullable(instance.getAndSet(null)).ifPresent(Instance::close);
  }

  @Override
  public boolean isRunning() {
    return isRunning;
  }

  private void join() {
    instance.set(Blocking.unchecked(() -> client.join(plan)));
    if (!isRunning) {
      stop();
    }
  }
}

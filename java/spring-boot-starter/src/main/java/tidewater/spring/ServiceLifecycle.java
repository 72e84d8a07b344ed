package tidewater.spring;

import org.springframework.context.SmartLifecycle;
import tidewater.Client;
import tidewater.Instance;
import tidewater.Plan;

/** In the last phase, so the service is listed after its web server starts, and until it drains. */
final class ServiceLifecycle implements SmartLifecycle {
  private final Client client;
  private final Plan plan;
  private volatile Instance instance;

  ServiceLifecycle(Client client, Plan plan) {
    this.client = client;
    this.plan = plan;
  }

  @Override
  public void start() {
    instance = Blocking.unchecked(() -> client.join(plan));
  }

  @Override
  public void stop() {
    if (isRunning()) {
      instance.close();
      instance = null;
    }
  }

  @Override
  public boolean isRunning() {
    return instance != null;
  }
}

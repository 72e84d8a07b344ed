package tidewater.spring;

import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.cloud.client.CommonsClientAutoConfiguration;
import org.springframework.cloud.client.ReactiveCommonsClientAutoConfiguration;
import org.springframework.cloud.client.discovery.ReactiveDiscoveryClient;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.integration.support.locks.LockRegistry;
import tidewater.Client;

/** The starter's beans. Only a registration makes the application's start wait for the store. */
@AutoConfiguration(
    before = {CommonsClientAutoConfiguration.class, ReactiveCommonsClientAutoConfiguration.class})
@ConditionalOnProperty(name = "tidewater.enabled", matchIfMissing = true)
@EnableConfigurationProperties(TidewaterProperties.class)
public class TidewaterAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  Client tidewaterClient(TidewaterProperties properties) {
    return new Client(properties.config());
  }

  @Bean
  @ConditionalOnProperty(name = "spring.cloud.discovery.enabled", matchIfMissing = true)
  @ConditionalOnMissingBean
  TidewaterDiscoveryClient tidewaterDiscoveryClient(Client client) {
    return new TidewaterDiscoveryClient(client);
  }

  @Bean
  @ConditionalOnProperty(
      name = {"spring.cloud.discovery.enabled", "spring.cloud.discovery.reactive.enabled"},
      matchIfMissing = true)
  ReactiveDiscoveryClient tidewaterReactiveDiscoveryClient(TidewaterDiscoveryClient blocking) {
    return new TidewaterReactiveDiscoveryClient(blocking);
  }

  @Bean
  @ConditionalOnMissingBean(LockRegistry.class)
  TidewaterLockRegistry tidewaterLockRegistry(Client client, TidewaterProperties properties) {
    return new TidewaterLockRegistry(client, properties.ttl());
  }

  @Bean
  @ConditionalOnProperty("tidewater.service")
  ServiceLifecycle tidewaterRegistration(
      ApplicationContext context, Client client, TidewaterProperties properties) {
    return new ServiceLifecycle(context, client, properties.registration());
  }
}

package cases;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cloud.client.discovery.DiscoveryClient;
import org.springframework.cloud.client.loadbalancer.LoadBalanced;
import org.springframework.context.annotation.Bean;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;

/** Calls http://payments/ through Spring Cloud's load balancer. */
@EnableAutoConfiguration
public class SpringCaller {
  @Bean
  @LoadBalanced
  RestTemplate rest() {
    return new RestTemplate();
  }

  @Bean
  @LoadBalanced
  WebClient.Builder web() {
    return WebClient.builder();
  }

  public static void main(String[] args) {
    var context = SpringApplication.run(SpringCaller.class, args);
    System.out.println(
        "> known " + context.getBean(DiscoveryClient.class).getInstances("payments").size());
    try {
      System.out.println("> rest "
          + context.getBean(RestTemplate.class).getForObject("http://payments/", String.class));
    } catch (RuntimeException failure) {
      System.out.println("> rest " + failure.getMessage());
    }
    try {
      var call =
          context.getBean("web", WebClient.Builder.class).build().get().uri("http://payments/");
      System.out.println("> web " + call.retrieve().bodyToMono(String.class).block());
    } catch (RuntimeException failure) {
      System.out.println("> web " + failure.getMessage());
    }
    Runtime.getRuntime().halt(0);
  }
}

package cases;

import tidewater.*;

/** Prints the leader of /e. */
public class Observer {
  public static void main(String[] args) throws Exception {
    try (var client = new Client(new Config(args[0]))) {
      System.out.println(client.view(Range.election("/e"))
              .snapshot()
              .leader()
              .map(Entry::value)
              .orElse("no leader"));
    }
  }
}

package cases;

import java.util.Scanner;
import tidewater.Client;
import tidewater.Config;
import tidewater.TidewaterException;

/** Puts the key that each line names. */
public class Writer {
  public static void main(String[] args) throws Exception {
    var client = new Client(new Config(args[0]));
    var keys = new Scanner(System.in);
    while (keys.hasNextLine()) {
      try {
        client.put(keys.nextLine(), "");
        System.out.println("put done");
      } catch (TidewaterException failure) {
        System.out.println("put failed");
      }
    }
  }
}

import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.PutOption;
import java.util.List;

/**
 * Takes a lock, and makes a write to the store that only its holder can make.
 *
 * <p>java Report NAME ENDPOINTS CA_FILE CERT_FILE KEY_FILE
 */
public class Report {
  public static void main(String[] args) throws Exception {
    var tls = Store.withTls(args[2], args[3], args[4]);
    try (var store = new Store(tls, List.of(args[1].split(",")))) {
      Candidacy.withLock(store, args[0], 10, grant -> {
        var put = Op.put(Store.bytes("report"), Store.bytes("" + grant.token), PutOption.DEFAULT);
        var answer = store.call(
            Store.USUAL, client -> client.getKVClient().txn().If(grant.fence()).Then(put).commit());
        System.out.println(answer.reply().isSucceeded() ? grant.token : "the lock was lost");
      });
    }
  }
}

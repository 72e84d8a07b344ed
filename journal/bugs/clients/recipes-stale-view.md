# A Java or Python view was stale, while `silence()` said that it was current

> Area: clients. Status: current. Result: A view's age counts from a read that every range has reached.

**Found by** the check of the Go module (go-5, go-12) and that of the clients (clients-23 to clients-27, and its leads about a slow list and a watch that waits).

**Cause.** Any message counted as a sign that all ranges were current, even the `created` of a watch that then brought nothing.

**Fix.** Views work in rounds. Each reads the store's revision, watches, and asks for a progress notice. `silence()` counts from the sending of the last read whose revision every range has reached. A round that misses its revision is followed by a list.

| Find | How it showed | What else changed |
|---|---|---|
| go-5 | Java stopped at a revision or list of over 4 MiB | No limit on a reply |
| clients-23 | Java fell behind, copying the map twice for each message | One copy for all that has come |
| clients-24, slow list | Java never got what took over 10 s, or a list that took over 5 s | Timeouts grow, and views have their own connection, which no renewal's timeout closes |
| clients-25 | Behind a limit of 100 streams, Java followed 100 ranges of 128 | |
| clients-26 | Python stopped at a revision of over 128 MiB, and logged nothing | A stream's error is logged |
| clients-27 | Both resumed on a cluster that was founded again | They compare cluster ids |
| go-12 | Both took 20 s to leave a silent node | 6 s of quiet, then a read with a timeout of 2.5 s |

**Cost.** One small linearizable read and a new watch every 5 to 11 s, where only a quiet view watched again, every 10 s. One more connection for each Java `Views`. On a slow link Java gets a large revision by a list: 1 MB at 80 KB/s took 55 s. etcd drops a request for progress while a new watch catches up, so there views list again when other keys change.

**Tests.** `testViews` in `tests/go/compat/member_test.go`.

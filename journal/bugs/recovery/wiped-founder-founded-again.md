# A wiped founder that nobody reached served an empty store (K3)

> Area: recovery. Status: current. Result: Founding on a network needs an act of the operator.

**Found by** growing a cluster from one node to three, wiping the first, and starting it while it was cut off. It listened for 5 s, founded a second cluster, and answered without the others' writes.

**Cause.** The same flags and an empty folder mean both "first start" and "lost disk". Several founders protect each other, since all must be empty. A lone one has only the time for which it listens.

| Option | Verdict |
|---|---|
| Listen for longer | No time is enough for a partition |
| A mark outside the data folder that says "has founded" | A new machine or container loses it with the data |
| Refuse `--initial-cluster-state new` too | Installers for etcd that write it could no longer found anything |
| Require an act of every founder | The README's first command and every etcd set-up of three would break, to cover the loss of all disks at once |
| **Require an act of a lone founder that other machines can reach** | Built |

The act is `tidewater init`, which leaves a marker that the founding uses up. It could have founded the cluster itself, offline. But then an `init` by mistake on a wiped member would skip the listening, which still finds the real cluster if it is in reach.

An explicit `new` still founds, and can be left in a file for years. So `tidewater status` fails while a lone founder runs with it and the cluster has other voters. That is a field of Tidewater's own, and not one of the reply's `errors`, which etcd's tools take for a sick member.

**Cost.** A single node with a peer URL on a network, and no state in its flags, no longer starts on an empty folder. It exits after 20 s, and names the command.

**Left.** A lone founder that is rolled back to when it was alone (members-1), and all of several founders starting empty.

**Tests.** `tests/go/faults/founding_test.go`, and `a_lone_founder_on_a_network_founds_once_for_each_init`.

# Bugs found by the comparison with etcd, real clients and fuzzing

> Area: serving. Status: current. Result: A table of early bugs, with their fixes and tests.

| Found by | Bug | Fix | Now checked by |
|---|---|---|---|
| Comparison | RangeStream had one text for etcd's two refusals, and refused a sort target with order `NONE`, which etcd serves | etcd's texts and conditions | Seeds 1 to 4 |
| Comparison | AuthStatus refused anonymous callers | Open to all, except with a dead token | Seeds 1 and 4; the access table |
| Comparison | A grant with too long a TTL was refused before its caller was checked | The TTL is checked at apply | Seed 3 |
| Comparison | An empty transaction needed a login | It touches no key, so it needs none | `access::an_empty_transaction_needs_no_login` |
| Kubernetes' `WatchFromZero` | A watch from exactly the compaction point had `prev_kv`. That is more than etcd gives, and I had listed it as an improvement, but the test requires the watch to fail. | Left out at that revision | The comparison; the watch model; the simulator |
| Fuzzing | A history segment with absurd offsets or counts overflowed in two places | Saturating arithmetic; the read then fails | `crates/fuzz/guided/crashes` |
| Fuzzing | A log frame numbered 2^64 - 1 overflowed in two places | Such a frame is malformed | The same |

The overflows need a correct checksum over the absurd number, so damage alone would not have caused them.

## Where etcd was the odd one

Each of these is in the list of differences in `docs/compatibility.md`.

- Run against a three-node etcd, the comparison failed between etcd and itself: LeaseLeases and a transaction without operations were answered from a follower's stale state.
- RangeStream with a sort target and order `NONE` gave a different order from ours on a list long enough for two chunks.
- A login as a user without a password has its own error text, which shows that the user exists.
- In the broken catch-up, jetcd's first event from etcd was revision 10,001 instead of 2, and the npm client never finished.

## Unexplained

The npm client's broken catch-up once stalled against an early build, with no event out of order. That run was stopped before it printed the client's errors, and 40 later runs in a loop all passed.

## How Kubernetes' tests are run

Writing a driver for the sixty conformance functions would have meant copying their set-up, and some need types that the package does not export. Instead the script copies the module and replaces the one file that starts an embedded etcd, so the packages' own tests run as they are, the watch cache's included.

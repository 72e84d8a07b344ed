# A bad link kept clients waiting long after its leader had given way

> Area: consensus. Status: current. Result: A node that knows a better one sends new clients away at once.

**Found by** the drill's `bad-link` (K28): a ready p99 of 17 s, and once 38 s with 1,513 sessions a whole TTL unacknowledged.
It shows with 7,000 instances if each node has one shard: `tidewater drill bad-link --cores-per-node 1 --instances 7000 --seed 1`,
with and without `--go-client 3`.

The node takes a late link for a queue, so its window falls to 8 places. Each is held for 2 s, which makes four starts a second on a shard.

| How it showed | Cause | Fix |
|---|---|---|
| New clients idled for up to 20 s beside four healthy nodes | They were sent away with times from the timetable, which is meant for clients that will come back | A node that knows a better one sends them away at once, for 1 s |
| Go clients' calls timed out, and their watches were not resumed: 356 views were incomplete | A call that the rotation brought there waited in that line | It is refused after 1 s, and the client repeats it on its next endpoint. The connection keeps its place |
| Healthy nodes sent over 1,000 sessions away, a part of them into that line | The node had few sessions and counted as fit, so the others seemed to have more than their share | The roster says that it is badly linked, and it has no share |
| In some runs nobody led for a further second, and renewals were over 7 s apart | The successor ignored the one request to take over if it was syncing. Or the request overtook the last entries, and it stood with a shorter log than the others | The request names the end of the log. The successor waits a heartbeat for that, and stands once it has synced |
| A renewal could take two slow trips, and four if its first answer was stale | A shard has eight rounds out, which are used up in 240 ms | Further rounds leave 240 ms apart |

On 32 quiet cores with 40,000 instances and seed 1564965232, one run each, ready p99 went from 16.9 s to 2.5 s. With `--go-client 2` it was 6.2 s afterwards, and no client
gave its session up. The run with 1,513 such sessions was not reproduced: the fourth row is its likely cause.

The last was found by reading, and its test shows it. No run of the drill showed a gain from it alone.

**Cost.** A client that knows only that node, and does not repeat refused calls, now gets Unavailable where it waited.
While commits are slow, a shard may have about 40 rounds of renewals out. Older releases ignore the two new fields.

**Left.** A link that is late by less than 250 ms is still treated as a full one, for up to two minutes. Instances that start before the
leader has given way make their calls over the late link.

**The other stalls of K28,** on the same machine:

| Stall | Now |
|---|---|
| `renewal-storm` with 36,797 of 40,000 ready | Passed with that seed, in one run |
| `overload` at 65% of the peak | 196%, 52% and 94% in three runs, of peaks of 75,000, 143,000 and 106,000. No node stopped answering. In the third, a node's rate was limited to 4 to 18 MB/s in 11 of 12 samples, with its window open and apply idle. So the pace of checkpoints or sealing decides both figures, and the peak is timed over only 4 s. That pacing is what bounds replay, and was not changed |
| 21 s without a write in a soak; 17 and 37 s after a blackout with slow reads | Not run again |

**Tests.** `a_busy_successor_takes_over_without_waiting_for_an_election_timeout` and `a_badly_linked_voter_is_listed_as_such` in
`stories/links.rs`; `TestNodeWithABadLinkKeepsNoCallWaiting`; and one unit test each in `scheduler.rs`, `rebalancing.rs` and `batcher.rs`.

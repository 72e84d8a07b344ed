# Two of three voters never committed if the leader was lost during a promotion

> Area: consensus. Status: current. Result: In format 6, the leader of two syncs the promotion before it sends it.

**Found by** the review of the known bugs (`0.4/M23`), and shown on real processes.

**How it showed.** The leader of two voters committed the promotion of a third, and was lost before they heard of that. The other voter still counted two voters, so it needed the lost one.

**Cause.** A change takes effect where its commit is known. A follower could not know that by itself, since a leader sends entries before it has synced them.

**Fix.** In format 6, the leader of two syncs the promotion before it sends it. So once the other voter has synced it, both have it, and it is committed. If that voter then loses its leader, it adopts the new membership, as if a peer had told it.

Three things keep that safe:

- It does not move its commit index. The leader may still run, and confirm a read at a lower one.
- A survey from the leader ends the knowledge, since its disk may have gone back.
- A leader that steps down counts those entries as possibly committed, so nobody lowers a floor below them.

**Weighed.** Voting by the newest membership in the log, as in the Raft thesis, would also cover four voters that gain a fifth. Every rule of the survey would have to be argued again.

**Cost.** Writes wait for two syncs in turn while that one promotion is under way.

**Left,** as a limit: each of these takes a second fault within that round trip. The other voter restarts too. Or four voters gain a fifth, and lose the leader and one more.

**Tests.** `members::two_of_three_go_on_if_the_leader_is_lost_once_both_voters_have_the_promotion` loses the leader at each millisecond, and fails without the fix. `a_promotion_that_either_of_two_voters_has_not_synced_gives_no_vote` fails if the leader sends before it syncs.

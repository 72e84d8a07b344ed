# A join is one command, and safe to repeat

> Area: serving. Status: current. Result: `Attach` joins in one commit, a repeat leaves no second lease, and a late copy does nothing.

## The problem

A join was a grant and then a transaction, which took two commits. The first run of 400,000 on edges showed two worse things.

- **Instances lost their keys.** A client gave up on a slow edge and joined elsewhere, and the first join landed afterwards. Its guard was "not newer than my own grant", so it took the keys for a lease that nobody renewed. That run lost 285 keys and left 22,000 such leases.
- **Joins filled the apply thread,** at about 40 µs each on those cores. [apply-at-scale.md](apply-at-scale.md) has that part.

With one commit the guard is always true, so a late copy would always have won.

## Options

All were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| The client chooses the lease's id | A repeat is exact. But the lease table indexes consecutive ids, and a random one needs a search in an ordered map, at every renewal on every node. The libraries also tell inherited leases by their numbering. And a copy that lands after a revocation would start the lease again |
| Guard with a revision that the client has seen | It has seen none before its first round trip |
| Remember every join's id | 33,000 a second for two minutes, in the state and in every checkpoint |
| The libraries take their keys back | They did. The keys are wrong meanwhile, and for a TTL if the instance has left |
| **Remember only repeats, and find the first lease by its candidacy** | Chosen |

## What ships

All attempts share a random id, and their candidacies are named after it. Only a join that was repeated can have a copy on the way, so only a repeat is noted, and it bars the attempts before it.
If an earlier attempt has landed, its candidacy is a *witness*: the repeat renews that key's lease and runs under it. So it keeps its place and its token.

Every candidacy is a witness, not just the first. If an operator deleted one between two attempts, a new lease would otherwise take another for its own, and lead under a lease that it does not renew.

The node drops the guards that are now always true, which saves each key's second copy in the log and a search on every voter.

The two-commit form is deleted. A repeat on it would have found its candidacy under another lease. Below format 7 the answer is Unimplemented, and clients use etcd's API, as they do on the nodes that are yet to be upgraded.

## Found on the way

A restore waits out the longest TTL under which a lock was ever taken. That was noted only for a transaction with a comparison at its top, and a join's candidacies are nested. Any depth now counts.

The Go module built its transaction once, before it had a connection. An instance that started from its file and resigned during the outage therefore stood when the store returned, and withdrew a moment after `Register` had returned.
`TestAnInstanceDoesNotStandAfterLeadHasReturned` failed in 19 of 30 runs. Each attempt now builds its own, and the test passes 200 of 200.
Leaving the candidacy out of a repeat is not enough, since an earlier attempt may have made it. So the repeat deletes it, and still names it as a witness. The node compares only ids and attempts, so transactions may differ.
Having `Register` wait for the withdrawal was rejected: observers would still have seen a leader that did no work. The Rust client cannot resign before it has joined, except by leaving, which ends the join.

## Left

- A join with no election has no witness. Its repeat takes the keys, and the first lease expires empty.
- If no repeat is answered over `Attach`, nothing bars the earlier attempts. The libraries keep their repair for that.
- An edge's audit record of a join whose outcome is unknown has -1 for the lease.

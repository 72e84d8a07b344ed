# A node that was its own majority asked nobody (members-1, -2, -10, -16, -18, K3, K21, operator-3, operator-12)

> Area: recovery. Status: current. Result: One voter, or one of two, listens and asks at each start.

**Found by** tests of membership and of the operator's tools on real processes, and for K3 and K21 a review of the known limits.

| Find | How it showed |
|---|---|
| members-1 | A voter of three, rolled back to when it was alone, served the past and lost a write, with both peers up |
| members-2 | A new member on a copy of the lone voter's folder became a second leader |
| members-16 | An added member on the folder of a cluster of one served that store for good |
| members-18 | A wiped founder took a removed founder's record within 0.1 s, and served an empty store |
| members-10, K3 | A wiped sole founder whose network came up 2 s late founded again |
| K21 | The founder that drew the record was wiped as another copied it, and drew a second. All waited |
| operator-3 | With one of five restored, a write was acknowledged from one disk |
| operator-12 | A restore without the member flags gave each machine a cluster of its own |

**Cause.** The survey asks the voters that the disk names. Where that is nobody, the node had no source but itself. It also passed for the owner of any folder, and only the founder that drew the record listened first.

## Fix

- One voter, or one of two, listens at each start and asks the URLs in its flags (`enrolment/resuming.rs`). It adopts a newer membership of its lineage. A dialler that cannot be called back holds it up only if it is a member of that cluster and says that it knows a newer membership, so a replica or a mistyped `member add` cannot keep it down.
- A lone folder is refused at another member's URL, or when the flags list its owner beside this node. A copy gives up its incarnation if the original answers. A node knows its own answer by a random number, so a moved folder whose old URL leads to it still serves.
- A lone node stops for a cluster that has a leader, lists its URL and is named by its flags, at the start or later (`enrolment/claims.rs`). Flags alone stop no founded node, since a cluster may have shrunk to one.
- Every founder listens before it takes a record. Behind a network or a proxy that lasts 1.5 s, which outlasts a lost SYN, and 5 s for a founder that is alone. A cluster that was founded again stops for the first whatever its size, if the first has had more changes and has a majority elsewhere. Without those two conditions the second could stop the first.
- A record is drawn only when every founder reports having seen the same incarnations, so none is still acting on a wiped founder's answer.
- The founding record says how many must vote before anyone serves: enough that Raft's majority is more than half of the founders.
- A folder restored as a cluster of one is refused at its first start if the flags name others.

## What cannot be fixed

A wiped sole founder that nobody reaches for 5 s has empty folders, flags that name nobody, and silence. So has a first start, which must serve. One that is rolled back to when it was alone, and that nobody reaches for 1.5 s, has exactly what it had at a real restart back then. Any finite wait has the same gap. Both stop once a member reaches them. `--initial-cluster-state existing` rules the first out, and the shipped unit and manifests now set it.

## Cost

A restart of one voter, or of one of two, takes 0.5 s longer on loopback and 1.5 s elsewhere. A first start takes 1.5 s in place of 0.5 s, or 5 s alone, and every founder must reach every other. Greetings, descriptions and memberships have new optional fields, which older builds ignore. A founder of `76c9deb` therefore still serves early in a partly restored cluster.

## Tests

`node::resuming`; in `node::identity` the tests of records and of restored folders; `discovery::tests`; `consensus::founders_serve_only_once_a_majority_of_their_voters_is_most_of_them`.

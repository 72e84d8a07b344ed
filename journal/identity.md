# Who a node is

> Area: recovery. Status: current. Result: A Raft id names a log, so a member with a new disk is a new voter.

## The problem

Raft's promises belong to a log, but peers credited them to an id that came from the flags. A review reproduced what follows from that: a cut-off pod beside its replacement gave two leaders in one term; a stale `--wal-dir` wrote another cluster's keys into a healthy majority; three nodes with damaged checkpoints founded the cluster again, empty; a folder put back with `cp -a` lost a write after the 3 s wait. [old-disks.md](old-disks.md) had turned down "rejoin under a new id" because it needs a quorum and a new identity for monitoring. The second reason was wrong: the id that people see can be a label.

## Options

| Option | Result |
|---|---|
| A patch for each fault, with founding by all | Leaves the twin, and the founder that keeps its right to found |
| A second, per-disk number that peers check at the handshake | Peers must agree on when it changes, which is a change of membership by another name |
| The Raft id names the log | Chosen. The review's throwaway model had no violation in 5 million runs, against 9% of three-member runs with a twin under the old rules |

The review proposed seven rules, which `docs/guarantees.md` now states. They are built as proposed, except as below.

## Where this differs from the proposal

**A retired folder waits instead of staying stopped.** A node that starts on a bare mount point is replaced within two seconds. When its real volume is then mounted, that folder is retired, and "stays stopped" would call for an operator after an ordinary boot race. A retired log has forgotten nothing, so admitting it again is as safe as admitting anyone, and the same two conditions keep twins from taking turns. A process that is retired while it takes part still exits, so that someone notices.

**No message asks for admission.** The rule needs the member's URL to lead to the newcomer, and the leader already dials that URL four times a second. The refusal it gets names who is there, which is both the request and the proof. A member that the leader cannot dial is never admitted.

**A founding record need not list the log that holds it.** I first had every founder compute the record from the incarnations that it saw. A founder wiped half-way then left the others with a record that could never be unanimous, and each way of dropping a record that I tried let a wiped majority found again, or needed numbered rounds. Now one founder draws the record and the others copy it. A wiped founder copies it too, and is then replaced like any other. Two records can still arise if the drawing founder is wiped in the moment when another copies from it; the nodes say so and wait.

**Empty founders beside restored ones begin as learners.** As voters they could be a majority and elect an empty log. Refusing them would have broken "restore two of three".

**A restore writes no log.** So it cannot pass for an intact member, and there is no order of writes between two folders to get right.

**The names are in every frame as well as in a file.** With the file alone, a lost stamp looked like a log of format 1, and lost segments under a surviving stamp looked intact.

**Conviction waits for a confirmed read.** The proposal compares histories on first following a leader. But a deposed leader can lack a committed entry in good faith, and the mark is for ever. So a contradiction only makes the node refuse entries and ask for one read, which a deposed leader cannot get confirmed. Every append names the nonce of the term before it, about 9 bytes, which costs no round trip at an election. I had missed that the abandoned history can end in the *later* term, win the election and convict the healthy majority. Pre-votes now carry the candidate's reigns.

**A learner's log is not part of the floor.** The survey's "everyone" includes a learner that awaits its vote. If its log counted, an entry that only it received before a blackout would be a floor that no voter reaches. When it is ahead, the node falls to the 3 s wait and warns.

**A node without its vote answers nobody.** At first it served as a learner, and only `/readyz` and systemd's notice waited for the vote. A fault test then saw a wiped node answer, killed another of the three 20 ms later, and stopped the cluster. `etcdctl endpoint health` is such a read, so now serving itself waits.

**Copies that keep their incarnations stay marked** until they have caught up. Otherwise one restart would turn them into originals that may use the 3 s wait.

**The format rises only when replicas are ready too.** They are not members, but they apply the log, and the release's guide gives no order for an upgrade. Load reports carry the oldest format behind them, and the leader waits for 3 s without an old one. A replica that was down throughout is refused until it is upgraded.

## What it costs

A wiped member gets its vote back after an election timeout and three entries. A cluster's first start needs all its founders. One of two voters can no longer rejoin from an empty disk, and neither can a member while the others lack a majority: both were cases in which a write could be lost.

Lineage zero survives in one place. A cluster of format 1 that was restored and never started has none, and draws it when its format rises.

## The 3 s wait stays

The review tried counting unchecked answers as witnesses after 0.3 s when none has known a leader. The first write after a blackout with one machine dark came after 0.55 to 0.60 s instead of 3.6 s (7 runs each, empty stores). But it loses writes with two silent rollbacks of five, which is a minority, so it is not used.

## Left open

A node that is ahead on an abandoned history, and present after a blackout, sets a floor that the others cannot reach while they refuse it their votes. Nothing is lost, but it must be stopped by hand. Likewise when most folders are copies and one of those is also damaged.

A wiped node whose flags name only itself cannot tell a first start from a cluster whose other members are all down or cut off: it has nobody to ask. It listens for half a second, and then founds a cluster of its own, which the others refuse, and which [stops once they reach it](last-copies.md). Only `--initial-cluster-state existing` rules that out. A longer wait would slow every first start and still prove nothing. One such founding was seen under load, at 530 ms, with a member's connection accepted and its greeting a second away. So the node waits for every greeting that has begun, and counts the half second in steps on the thread that accepts, so that its own stalls do not use it up.

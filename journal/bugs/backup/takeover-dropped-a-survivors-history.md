# A takeover dropped history that a survivor had

> Area: backup. Status: superseded. Result: The founder fetched its gaps before the plan, or else after the pledges. Now [only the second way](takeover-gave-up-on-a-busy-lender.md) is left.

**Found by** a tester's script on real processes (`0.4/takeover-15`).

**How it showed.** The founder had the best log, and was still fetching history. Afterwards an old watch got "compacted", though the other survivor had had every change.

**Cause.** The others set their history aside unread, and a node fetches history only while it serves.

**Fix.** Before it draws a plan, the command has the future founder fetch its gaps from each other survivor, two seconds at a call. Letting the others keep their segments was weighed, but their newest changes are in no segment.

**Cost.** The takeover waits for that, for up to 30 s. What has not arrived by then is dropped as before, since an outage costs more than a list.

**Test.** `TestFounderFetchesTheHistoryThatOnlyAnotherSurvivorHas`.

## Survivors that had not started

**Found by** a tester's check of that fix (`0.4/fix12-8`). A member that waited to start on a copy of its folders neither lent nor borrowed. Nor did a pledged survivor, so no takeover with `--abandon` borrowed.

**Tried.** A waiting copy kept the store that it had inspected, and answered questions about history from it. The founder's call was refused, since such a node names no cluster yet. With an anonymous call the copy did lend, and history was whole. That was not kept: a node that has not started knows of no [barred certificate](../security/removed-member-read-everything.md), so by reading it would give its history to a removed member. Nor did it help a founder that is a copy, or a takeover with `--abandon`.

A second trial moved the fetching to after the pledges. The founder opened its store just before it committed, and each pledged survivor lent from a read-only view of its folders. History was whole in all three cases, in three runs of each. So a fix exists, but this one was not kept: it too answers before the node knows of any barred certificate. It also needs a time limit, a session for each connection, and tests of crashes and full disks.

**Fix.** The second trial, with the bar. If the founder lacks history and some survivor does not run, the plan says so. Each other survivor then reads its folders once it has pledged, and replays what is known to be committed. It bars the certificates that this state bars, and lends nothing past this state. So a member of whose removal it cannot know gets only changes from before that removal. A connection that is older than the bar gets nothing.

The founder borrows after it has staged the successor's checkpoint, so history cannot take that room. A crash repeats the step. It asks each lender in turn until none has more, for up to 30 s. Where all survivors run, nothing has changed.

A first version lent one revision too few in 4 runs of 33, and so all history was dropped. The lender's log did not say that its last entry was committed. That now follows from a later entry of the same term that another survivor has applied.

**Cost.** Such a takeover waits while the lenders load their checkpoints. It waits the whole 30 s for one that dies after its pledge, or that bars the founder's certificate, unless another fills the gaps.

**Left.** A lender keeps back entries that it cannot tell to be committed, as a running one does. If the founder lacks those changes, all history up to them is dropped. A script showed that, and the test below logs one more entry to avoid it. No fix for it has been tried. Crashes and full disks during this step have no test of their own.

**Tests.** `TestFounderFetchesHistoryWhenSurvivorsHaveNotStarted` has the three cases, and each fails without the fix. `a_pledged_survivor_lends_history_but_not_to_a_removed_members_certificate` fails without the bar.

# A takeover dropped history that a survivor had

**Found by** a tester's script on real processes (`0.4/takeover-15`).

**How it showed.** The founder had the best log, and was still fetching history. Afterwards an old watch got "compacted", though the other survivor had had every change.

**Cause.** The others set their history aside unread, and a node fetches history only while it serves.

**Fix.** Before it draws a plan, the command has the future founder fetch its gaps from each other survivor, two seconds at a call. Letting the others keep their segments was weighed, but their newest changes are in no segment.

**Cost.** The takeover waits for that, for up to 30 s. What has not arrived by then is dropped as before, since an outage costs more than a list.

**Test.** `TestFounderFetchesTheHistoryThatOnlyAnotherSurvivorHas`.

**Left** (`0.4/fix12-8`, from a tester's check of this fix). A member that waits to start on a copy of its folders neither lends nor borrows. Nor does a pledged survivor, so no takeover with `--abandon` borrows. `tests/known-bugs/takeover/history_is_dropped.py` shows all three cases.

**Tried.** A waiting copy kept the store that it had inspected, and answered questions about history from it. The founder's call was refused, since such a node names no cluster yet. With an anonymous call the copy did lend, and history was whole. That was not kept: a node that has not started knows of no [barred certificate](bug-removed-member-read-everything.md), so by reading it would give its history to a removed member. Nor did it help a founder that is a copy, or a takeover with `--abandon`.

A second trial moved the fetching to after the pledges. The founder opened its store just before it committed, and each pledged survivor lent from a read-only view of its folders. History was whole in all three cases, in three runs of each. So a fix exists, but this one was not kept: it too answers before the node knows of any barred certificate. It also needs a time limit, a session for each connection, and tests of crashes and full disks.

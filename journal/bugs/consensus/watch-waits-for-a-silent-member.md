# A watch waits for history that only a silent member may have

> Area: consensus. Status: current. Result: Open by choice: every other answer is false, or loses history.

**Found by** a comparison of the manual's limits with the promises (0.4/M14). It is open, and no fix keeps the promises.

**How it shows.** Two voters of three have lost their history files, and the third is down. A watch from the past gets Unavailable until that member is back.

**Why no fix exists.** The running members cannot tell a silent member that has the revision from one that has not, so they must do the same in
both cases. They have no events to send. That leaves three answers:

| Answer | If the silent member has the revision |
|---|---|
| Go on from a later revision | The watch has a gap, against P5 |
| "Compacted", without compacting | It is false: the same watch succeeds once that member is back. A consumer that must see every change has then given up for nothing |
| Compact, and say so | That member deletes the only copy of retained history when it returns. A machine that merely boots late would cause that |

A deadline only puts the choice off. So the watch gets Unavailable, which is true, and the log names the silent members every 30 s.
An operator who knows that the member is gone removes it, or compacts, and the watch then gets "compacted".

**Tests.** `history_is_never_given_up_while_a_member_is_silent` holds the rule, and `tests/known-bugs/watch_waits_for_a_silent_member.py` shows the wait.

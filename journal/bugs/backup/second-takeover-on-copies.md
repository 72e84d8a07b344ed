# After one takeover, no takeover ran on copies of its members

> Area: backup. Status: current. Result: Copies no longer count as a living majority.

**Found by** a tester's script on real processes (`0.4/tools7-2`).

**How it showed.** A takeover had made three voters. Later two ran on copies, and the third was gone. The command waited for them to vote, and a rehearsal was refused as "a real one".

**Cause.** A command that lists a majority of a cluster as it was founded is taken for a repeat. That count included copies, which give no vote.

**Fix.** It leaves them out, as the check for a living majority does.

**Cost.** None is known.

**Test.** `TestTakeoverRunsOnCopiesOfAnEarlierTakeoversMembers` fails without the fix.

**Rebooted voters (`0.4/fix16-4`,** from a tester's check of this fix**).** Two of those three waited for `vouch` after a power cut, and the command again waited for them to vote. It now refuses, as it does in any other cluster, once a majority has answered without a leader for 10 s. It cannot refuse at once, since a repeated command may meet an election. `TestTakeoverIsRefusedWhileAnEarlierOnesMajorityWaitsAfterAPowerCut` fails without that.

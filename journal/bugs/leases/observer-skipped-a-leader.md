# Observe skipped a leader

> Area: leases. Status: current. Result: The observer compares the key too.

**Found by** the check of locks (`0.4/locks-8`).

**How it showed.** One transaction wrote the keys of a leader and of the next candidate. When the leader's lease ended, an open Observe stream went on naming it.

**Cause.** The stream dropped an announcement whose mod revision equalled the last one's, whatever its key.

**Fix.** It compares the key too.

**Test.** `TestObserverSeesALeaderWhoseKeyWasWrittenWithItsPredecessors`.

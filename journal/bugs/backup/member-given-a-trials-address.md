# Giving a member a trial's address stopped the cluster

> Area: backup. Status: current. Result: `member add` and `member update` first ask what runs at the new URLs, and refuse if it is a successor.

**Found by** a tester's script on real processes (`0.4/raft3-2`).

**How it showed.** 0.4.0 had restored a backup on a spare machine. `member update`, or `member add` by host name, named that machine, and every voter exited as superseded.

**Cause.** 0.4.0 recorded no purpose, so its trial is a successor, and a successor at a member's URL wins.

**Fix.** `member add` and `member update` first ask what runs at the new URLs, and refuse if it is a successor. No rule on who yields is weakened.

| Weighed, and not built | Why not |
|---|---|
| Ignore such a successor where the member has never published that URL | A member that still runs publishes its new URL at once. And a start judges before it has loaded the state |
| Ignore one that is found just after the change | A restart forgets that, and a real restore there would be ignored for good |

**Cost.** Both calls take a second longer if the new machine is dark, and up to 3 s if it hangs.

**Left, with no fix.** A trial that is down during the change, and starts later. The voters then see what they would see if they had been cut off, and 0.4.0 had really restored their backup at that member's address: the same files answer there. One rule must serve both, and going on would give two holders. `tests/known-bugs/core/trial_stops_production.py` now shows this case.

**Test.** `TestNoMemberIsGivenTheAddressOfARunningSuccessor`. The test of a placeholder at a trial's address now adds the member while the trial is down.

# Holds ended at a takeover, began after a cut, or ran over

> Area: discovery. Status: current. Result: Retained lists survive a takeover.

**Found by** a test of the resolver and `render` on real processes.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 0.4/clients7-1, which 0.4.0 does not have | A takeover turned a held list of 10 into 3, or none | A new cluster id took running lists back to the start of the history, [as it once did saved ones](holds-after-the-new-rule.md) | If the new cluster has the same keys at the lists' revision, they go on from there. Otherwise they count as saved lists | `a_hold_that_follows_a_deployment_outlasts_a_takeover` |
| 0.4/clients7-3 | After a cut, a resolver held two instances that had died 70 s apart | A resumed watch's events counted from their arrival | If the lists were last confirmed over 10 s ago, dates say who vanished together. They [no longer time the hold](cut-emptied-a-list.md) | `after_a_long_pause_only_those_that_vanished_together_are_held` |
| 0.4/clients7-4 | `render --watch` kept an address for 37 s, with `--hold 20s` | It woke only at the end of the whole hold | It wakes when the first instance's time ends | `a_watcher_drops_each_held_server_after_its_own_time` |

**Cost.** After a takeover, one more list of each followed prefix. A resolver that is behind makes one more call for each batch. If a takeover loses changes to the lists, a hold's time begins again.

## Left, with no attempt

**0.4/clients7-9.** While an instance is held, each rendering reads its service's history, one service after another. With 60 services at 80 ms that takes 30 s, where 0.4.0 took 6 s.
Leaving that read out when only held instances are missing would keep holding one that had come back and stopped cleanly in between. The services would have to share one read.

**0.4/clients7-6.** If a node goes dark between a Rust view's read and its progress reply, only pings notice, after 12 s. A probe beside each repeated request for progress would add to the load of a node that is only slow.

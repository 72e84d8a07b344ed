# Paths that grow by 20 ms make an idle cluster start a fleet slowly

> Area: overload. Status: current. Result: Open: the change that was tried lost sessions on a narrow link.

**Found by** a tester's check of [the fix for full links](full-link-lost-sessions.md), which caused it (0.4/load3-3). It is open, and is cliff-3 made wider.

**How it shows.** For a minute or two after the paths between voters grow, 3,000 clients take 43 to 50 s to open their sessions, and not 6 s. None is lost.

**Cause.** A delay that stays level counts as a queue, since a full queue that drops packets is level too.

**Tried, and not kept.** The [trial of a level delay](../../longer-paths.md) was restored, and its discount was withdrawn for as long as the node remembered that starting clients'
packets were being lost, which is 15 s.

| In the storm model | With that change |
|---|---|
| Paths get 40 ms longer before a blip | Meets the old bounds |
| Eight shards on a narrow link that drops packets | 236 of 1,500 sessions lost, and 2 instances never ready. Without it, none |

A trial learns of a full link only by overfilling it, and the packets that are then lost include renewals. A slow start is the lesser harm.

**Tests.** `tests/known-bugs/load/longer_path_stalls_a_fleet.py`, `TestPathThatGetsLongerIsNotThrottled` and `paths_that_get_longer_slow_no_start_and_no_event` are expected to fail.

# The drill deleted other people's keys

> Area: testing. Status: current. Result: The drill deletes only its own keys.

**Found by** the operator's check: operator-4.

A prefix that had the drill's label was never checked again, and the clean-up deleted all of the prefix. So keys that somebody put
there after a drill with `--keep-data`, or while one ran, were lost.

The drill now counts others' keys at every start, and deletes only `fleet/`, `bulk/` and its label. It costs nothing.

**Test:** `drill::others_keys_survive_under_a_prefix_that_a_drill_has_used`.

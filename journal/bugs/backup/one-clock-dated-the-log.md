# One clock still named seconds: the leader's, or a machine's that counted twice

> Area: backup. Status: current. Result: Nodes now know each other's clocks (`wall_clocks.rs`).

Found by the checks of [the fixes for wrong clocks](archive-asked-too-much-of-clocks.md).

| Find | How it showed | Cause |
|---|---|---|
| `0.4/ops3-7` | The leader's clock was 20 s behind between two scheduled runs. `restore --at` 15 s before a deletion lacked the key | The leader alone dated entries, and an idle log has no dates that could run backwards |
| `0.4/archive3-3` | An uploader reached only a node on its own machine, whose clock stepped 8 s. `--at` lacked 7 s of writes | The uploader's clock confirmed that node's |
| `0.4/archive3-5` | Behind one address, with the uploader's clock 8 s ahead, every second was refused | Those two had to agree |

## Fix

Nodes now know each other's clocks (`wall_clocks.rs`). A pong to a peer that knows format 6 ends with the sender's wall clock. It is kept as an offset from the uptime, so a step of the node's own clock does not move it, and a voter that is down keeps its say.

- A leader dates entries by its own clock, held to within half a second of the voters' median. `history` gains from that too.
- `ReadLog` gives the other voters' clocks, and an uploader counts them for those that it cannot reach. Its own clock counts only beside a sole voter again.
- With fewer than three voters nobody can overrule a step. The leader [logs it](../consensus/wrong-node-reported-a-step.md), and the span since the last segment is in doubt.

## Tried

| Option | Outcome |
|---|---|
| Check dates against the lease clock | Built and dropped. Only a lease makes that clock run, and then every tick has a date, so the reversal already shows |
| Have the leader date an empty entry for the uploader | Built and dropped. It cured a lone follower, but a lone leader on the uploader's machine still counted twice |

## Cost

Eight bytes in a pong, and two clock readings and two locks in each round of consensus, where there was one reading. An uploader that reaches one node of 0.4.0 dates nothing until the nodes are upgraded. A step of 2 s on a sole voter costs the seconds between two segments, which for scheduled runs may be many.

## What is left

A sole voter that starts with a wrong clock, and is restarted with a right one before the next segment, leaves the log that a right clock would have left for other writes. No reader can tell them apart. The same holds if most voters' clocks are wrong alike, and for dates that 0.4.0 wrote.

## Tests

`a_leader_whose_clock_is_behind_dates_by_the_other_voters_and_tells_of_theirs` on real processes, `only_most_voters_overrule_the_own_clock`, `a_lone_node_is_judged_by_the_other_voters_clocks_and_not_by_the_uploaders` and `a_sole_voters_step_between_two_runs_puts_that_span_in_doubt`. `a_single_run_that_reaches_one_clock_saves_everything_and_deletes_nothing` has its first, stricter set-up back.

# Five failures on a crowded machine

> Area: testing. Status: current. Result: Traces five failures of one CI run at a load average of 150 to 275.

**Found by** one run of `.ci/run` on `646830ef`, beside other work that kept the load average at 150 to 275.

| Test | How it failed | Outcome |
|---|---|---|
| `unread_replies_are_bounded_and_a_write_among_them_is_not_called_refused` | The last of 16 calls did not fail as expected. In 2 of 60 further runs it succeeded | The test was wrong: workers finish in any order. It now waits until one of the first 15 has failed, and passed 100 of 100 |
| `TestWatchersThatReadNothingMakeWayForOneThatDoes` | The node held 49 MiB after a fixed 2 s, and not the 100 that the test starts from | It now waits for that, and keeps both limits |
| The script of `0.4/M25` | A batch of its set-up took over 10 s | Its calls may take 60 s. The verdict is unchanged |
| `clients_resume_on_a_wiped_node_and_a_fleet_outlives_a_cold_blackout` | An election came while 1 MB took 8 s to load | Unchanged, and **not shown** to be the machine. Seconds later another test's node took 5 s to start. Of 96 runs, twelve at a time on four busy cores, one had an election, since its leader fell silent. Later 12 of 12 passed, six at a time on two cores |
| `values_that_puts_keep_leave_a_way_out_of_a_full_disk` | No deletion was confirmed for 60 s on a full disk | Unchanged. It passed 60 of 60 afterwards, on less crowded cores. It was later reproduced, and is [a real stall](bugs/storage/kept-values-and-an-old-measurement.md) |

A check by someone else found the first three changes as strict as before, except that the first no longer has a write queued as the room runs out.

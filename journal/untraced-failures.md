# Ten failures that had no trace

> Area: testing. Status: current. Result: Runs ten failures again, and records what each showed.

`0.4/J32` to `0.4/J34` and `0.4/J36` to `0.4/J42` were run again where that could be done, on `5ef1fd6c` or a few commits later. All ran on two cores of a machine whose load average was 40 to 240.
*Crowded* means 60 busy loops on those two cores, which is the load for each core at which J32 first showed. No run lost a write or gave a wrong answer.

| Id | The failure | Verdict |
|---|---|---|
| J32 | The fault test's seed 4702 did not recover in an upgrade | It came back, and was the test's proxy. Fixed. That the first failure had this cause is likely, and not shown |
| J33 | Live holders lost leases at a load of 240 | **Not settled.** It did not come back |
| J34 | Four tests failed once each on crowded cores | The watcher's test [was wrong](bugs/testing/lagging-watcher-tests.md). **The other three are not settled,** and did not come back |
| J36 | A lease of 8 s lasted up to 17.4 s beside a stuttering leader | Up to 16.6 s came back, which the stated bound allows. **The 17.4 s is not settled** |
| J37 | The player left puts unacknowledged at a million instances | **Not settled.** It needs several machines, and was not run |
| J38 | A blip, two fault tests and the npm client failed once each | **Not settled.** The two tests pass. The blip and the npm client were not run |
| J39 | Seeds 48037090 and 48630478 | **The first is not settled.** The second is now within a stated limit. Neither replays on today's code |
| J40 | A late data volume ends an incarnation a second time | Intended, and expected by the simulator |
| J41 | Lost history is excused | A stated limit. **That a takeover can undo a compaction stays** |
| J42 | Seeds that were settled by changing the simulator | They do not replay on today's code. Fresh seeds pass |

## J32: the proxy could not find who had dialled

`faulttest -seed 4702 -tls -replicas 2 -instances 300 -duration 4m -upgrade-from` 0.3.0 failed twice in two runs, with no write for 82 and 155 s. In the first, every voter still ran 0.3.0.
Every dial between nodes timed out, with no link cut. Two minutes later all connected within 30 ms, and had a leader in 0.1 s.

The test's proxy learns who dialled by reading the link of every descriptor of every node. Go gives up the processor at each such call, and the load had some 6,000 goroutines. A handshake has 3 s, and each one that timed out began another search.

| The proxy reads links | Searches of over 3 s | The longest | The run |
|---|---|---|---|
| By `os.Readlink` | 2,215 | 54 s | Failed |
| By a raw system call | 11 | 5.9 s | Passed, with 462,957 calls and 23 faults |

No limit, fault or check of the test changed. The run that passed still had 32 s without a write, which was not traced. The first failure's logs are gone. Its five leaders that heard no majority fit this cause.

## J33 and J36: holders

The first script is not in the repository, so a new one had 120 holders with TTLs of 2, 3 and 8 s. Thirty renewed a second before the end, and each moved to the next node when a renewal failed. A lease of 8 s was granted as the fault began, and abandoned.

| Fault, among five voters | Live leases lost, plain and crowded | The abandoned lease lasted, plain | Crowded |
|---|---|---|---|
| The leader and another are killed | 0 | 9.4 s | 10.0 s |
| The leader is paused | 0 | 9.8 s | 9.7 s |
| The leader and another are paused | 0 | 10.7 s | **25.5 s** |
| The leader stutters, twice each | 0 | 13.6 and 15.8 s | 15.4 and 16.6 s |

So load alone did not bring J33 back. The stuttering runs each had one election, and [the bound](../docs/guarantees.md#how-late-a-lease-can-expire) gives each leader 3 s: 16.3 s for two, and more with the slack of a slow round.
The run of 25.5 s had three elections among three starved voters. The clock may then stand while nothing commits, but that was not traced.

## J34 and J38: single tests

| Test | Plain | Crowded |
|---|---|---|
| `restarting_every_node_in_turn_…`, `a_watcher_that_stops_reading_…` and `a_change_that_would_lose_the_majority_…`, together | 3 of 3 passed | 2 of 2 |
| The two Go tests of [claims](claims.md) | 1 of 1 | 2 of 2 |
| `TestSessionsSurviveFailoversAndRollingRestarts` | 1 of 1 | 1 of 1 |
| `TestOverloadBringsOnlyDelayAndRefusals`, seed 70105, not at full size | 1 of 1 | Not run |

So few runs cannot exclude a failure that came once in twenty.

## J39 to J42: the simulator

All thirteen numbered seeds pass on `5ef1fd6c`. That shows nothing, since every change reshuffles the seeds: 91051521, which fails on `01357114`, passes there too. They were not replayed on their own commits.

The 12,000 fresh seeds from 95,000,000 passed on `5ef1fd6c`, in 94 simulated hours, and [100,000 before them](fresh-seeds-format-6.md) had one failure, which is now traced.

- **J39.** The check still allows no member to stop as foreign on its own folders, and no fresh seed reached that case. By reading, it now excuses the case of 48630478, since members that have lost data count among the most voters whose full disks may cost history.
- **J40.** A log that the data folder takes for superseded costs one more admission, and no entry. Seed 91051521 was a third way to that, and the node was right again.
- **J41.** Twelve seeds of the 12,000 lost history within [the limit](../docs/guarantees.md#what-the-promises-do-not-cover): eight on a lone voter's full disk, and four on most voters'. A watch is then told "compacted". A takeover that undoes a compaction only makes true history readable again.
- **J42.** Its last part is settled, since the long runs now have format 6. The case of 52052725 and 52061583 was since [fixed in the product](bugs/recovery/old-image-displaces-its-original.md), as far as it can be.

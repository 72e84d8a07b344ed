# An independent check of pruning, and of the targets for sites

> Area: backup. Status: current. Result: Checks pruning, takeovers and the targets for sites on real processes.

Someone who wrote none of it ran real processes. What that found in takeovers is in [their entry](bugs/backup/takeover-stops-the-wrong-cluster.md#the-wait-was-unsafe).

## The uploader

| Trial | Result |
|---|---|
| 22 faults under `--keep 4s`: the newest full backup flipped, cut, emptied, deleted or overwritten by an older one; its checksum lost or damaged; uploaders killed | 20 restores worked at once, and all 22 after 6.5 s. Two refused an older backup under the newer name, with a clear error |
| Two takeovers in a row, with two uploaders | The archive went on, and a time of the first cluster still verified |
| An archive of 8 MiB filled up, and `--keep` was lowered | **Nothing was ever deleted.** Pruning ran only after a stored segment. It now also runs after a failure of the store, for the archive's owner alone |
| Runs without `--follow` | **They ended once the log was saved,** and dropped a due full backup or a deletion that took longer. It showed as 2 failures in 20 of the new test's set-up. Such a run now reports its time only after that work |

## Sites

Nodes ran in namespaces on four cores of a machine whose load was 110 to 300, without link-time optimization.

| Case | Result |
|---|---|
| Three voters near and two 70 ms away; the leader killed six times, and started 1.5 s later | Each successor was near. Puts were local again after 1.7 to 1.8 s, at a median of 4 to 5 ms, against 5 ms before |
| 2 + 2 + 1, 400 Go instances, the leader's site cut off | Ready p99 5.8, 5.6 and 3.6 s, against 0.36, 5.2 and 2.7 s with no fault. No write or session was lost. The generator was starved in five of six runs, so the times settle nothing, and the documented ones stand |
| Two of three voters dark, 2 GB, `--hold-grants 10s` | A put after 5.2 s, a lease after 15.0 s, and the old lock of 10 s after 25.0 s. History was kept |
| A wiped voter 70 ms away, 400 MB | 11.3 s |

## The backup's cost

The method is in [the manual](figures-published-with-0.5.0.md#continuous-backup). These are the single runs, in order.

| | With backup | Without |
|---|---|---|
| `steady`, put p99 in ms | 192.5, 26.5, 19.7 | 17.2, 17.0, 12.8 |
| `blip`, put p99 in ms | 9.3, 12.2, 9.0 | 17.7, 10.9, 8.9 |
| `blip`, ready p99 in ms | 43, 60, 45 | 124, 56, 43 |
| `blip`, median age in s | 4.5, 2.2, 2.8 | |
| `blip`, greatest age in s | 8.7, 6.9, 6.8 | |

The warm-up of 20 s was meant to outlast the first full backup, which took 37 to 47 s. So `steady` measured that backup, and gave no age.

Neither miss was traced. The archive shared the five nodes' disk. The metric counts whole seconds and is set by the next read, so it overstates the age by up to about 2 s.
With 100 instances the age reached 11.5 s, since the default interval of 10 s then decides it.

An hour of writes is 10.8 million. An attempt to write them at 60,000 a second on four overloaded cores got 600,000 through.

# What the fixes of format 6 cost

`bc9ab468` and `9ccfa877` ran alternately, three times each, on loopback on 32 otherwise idle AMD EPYC vCPUs. Both were built without link-time optimization, and each used its own drill:

```sh
tidewater drill blip failover raw --instances 40000 --data-keys 100000 --clients 20 --give-up 20 --warm-up 10 --duration 1.5 --seed 7
```

All six runs passed every check, and lost no live session.

| Workload | Figure, runs in order | `bc9ab468` | `9ccfa877` |
|---|---|---|---|
| `blip` | Ready p99, ms | 33, 94, 63 | 51, **319**, 32 |
| | Leadership lag, s | 0.20, 0.21, 0.21 | 0.20, 0.22, 0.20 |
| | Steal, % | 0.2, 7.7, 4.5 | 1.5, 7.7, 0.2 |
| `failover` | Ready p99, ms | 138, 119, 105 | 84, 99, 95 |
| | Leadership lag, s | 1.52, 1.50, 1.50 | 1.50, 1.50, 1.53 |
| | Steal, % | 2.5, 2.8, 2.6 | 0.1, 0.5, 0.2 |
| Lock call | 20 clients, hand-overs a second | 596, 535, 519 | **439, 388, 423** |
| | One client, locks a second | 403, 303, 371 | 409, 369, 385 |

Contended hand-overs fell by 21% at the median, probably through [the loss of the early claim](bug-abandoned-waiters.md).
The blip of 319 ms had the same steal as the release's 94 ms, so a cost on a busy host is not ruled out. The failovers show no gain, since the release's had more steal.

The store had 100,000 keys and not 2,000,000, and each figure for locks covers 1.5 s. Later commits, among them the fix for full disks, were not measured.

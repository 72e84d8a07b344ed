# Format 4

> Area: operations. Status: current. Result: How changes to apply and to members' records shared a cluster with format 3.

Several open bugs can be fixed only by changing what apply decides, or what members log about each other. A node of
format 3 (`d0e4c37`) must be able to share a cluster with those fixes, and its logs must replay as they did.

Format 4 uses the means of [format 3](format-3.md) unchanged:

- The leader moves the cluster once every member and replica reports that it knows format 4.
- From then on a proposal names `Rules::Format4`, in field 20. A new value in field 18 would have been shorter to
  write, but format 3 ignores that field's value, and would apply the entry under its own rules. It stops at a field
  that it does not know.
- Proposals that are joined in one batch follow the newest of their rules, in whichever order they come.

A proposal is as long as before, since field 20 replaces field 18.

The first commit missed that small files have a newest version of their own, so no node could read its identity again. Every
simulator seed showed it.

## What the fixes cost

`d0e4c37` and `8eda11c` ran alternately, three times each, on an otherwise idle machine of 32 cores, both without LTO. The second
has the restart note, the keys' owners and the reshaped node. Every run passed all 15 checks.

```sh
tidewater drill blip failover --instances 40000 --give-up 30 --warm-up 12 --seed 81
```

| Workload | Figure | `d0e4c37` | `8eda11c` |
|---|---|---|---|
| `blip` | Steal, % | 1.8, 0.6, 4.7 | 0.7, 0.7, 1.0 |
| | Ready p99, ms | 112, 59, 118 | 75, 52, 73 |
| | Put p99, ms | 23, 15, 26 | 17, 11, 16 |
| | Cores | 10.9, 10.3, 10.9 | 10.3, 10.5, 10.6 |
| `failover` | Steal, % | 2.6, 0.2, 0.7 | 0.0, 0.1, 0.1 |
| | Ready p99, ms | 391, 383, 406 | 365, 391, 383 |
| | Leadership lag, s | 1.51 in each | 1.51 in each |

No cost shows. Nor does a gain: the older build's slow runs are those with more steal.

The Lock call was timed in the same way, with `gauge -shapes 'usual|callers' -only Lock`. Each figure is milliseconds for a call by gRPC.

| Callers | `d0e4c37` | `b0ce957` |
|---|---|---|
| 1 | 1.07, 0.96, 1.01 | 1.08, 1.08, 1.37 |
| 30 | 30, 28, 32 | 28, 31, 34 |
| 300 | 219, 214, 216 | 194, 204, 210 |

A lone caller was slower in all three pairs, by 7% at the median. That is not traced.

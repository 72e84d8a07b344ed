# The drill passed without its fault, and failed for its own hunger

> Area: testing. Status: current. Result: The drill looks for the fault, and has a third verdict that excuses only lateness.

Against a running cluster, `drill blackout` printed `PASSED` and a time "after the restart" though no node had stopped. On two busy cores the plain drill
chose 2,500 instances and printed `FAILED`. Its hint blamed a generator that "used 0% of a core", since generators were measured only from the blip, which never came.

## Seeing the fault

The coordinator already asked each node for its status ten times a second. It now keeps the times of the answers, and reads each node's start time before and after.

| Evidence | Not enough alone, because |
|---|---|
| A new term | A planned hand-over has one |
| Closed connections | The freeze guard closes them when a node is only paused |
| New start times | A rolling restart has them. So all nodes must also have been silent at once |
| A silent node | All seem silent when the drill stands still. So another must have answered meanwhile |

A node with a tenth of its CPU leaves no sure sign, so `slow-node` is refused on a cluster that the drill did not start.
A bad link shows only in the new term. A store that never replaces such a leader therefore gets `INCONCLUSIVE`, not a missed target.

## What starvation excuses

Each check counts the failures that slowness could explain. Only those are excused, and only by measured starvation: late timers in a generator, or other programs on the cores that its own nodes use.
Nodes that fill the machine by themselves have no excuse.

The hard case is a view that ends behind. It may be late, or the store may have dropped its last event. It counts as late only if its instance has no watch open.
So a drill that is starved for the whole 15 s in which views settle can still fail. That errs on the right side.

## The size of the default fleet

The drill spins on all of its cores for a second, and scales the fleet by the square of the share that it got. The load average was no use: it covers the whole machine, not the cores that the drill may use, and leaves out steal.

On two cores with three busy loops each, and builds beside them:

| Drill | Fleet | Verdict |
|---|---|---|
| 0.5.0 | 2,500 | Passed, after three minutes. So these loops did not repeat the failure |
| The first fix | 50 | **Failed** for an election, and named no starvation |
| The second | 150 | Passed |

The first fix counted time at a low priority as idle. That is my explanation of its failure, not a measurement: a niced build in another session takes a full share.
Under far worse starvation the first fix also failed for dead sessions that lingered, which is now lateness where the nodes share the machine.

## What a tester found

The tester played 24 cases on five nodes: Tidewater and etcd, with and without mutual TLS, with a dark node, behind HAProxy, and with the wrong fault or none.
One passed wrongly. With only the leader in `--endpoints`, its restart passed for a blackout. A balancer could do the same, since it gives the start time of any node, though it did not in these runs.
Telling a balancer by changing member ids would miss the first case. So a workload that restarts nodes now needs as many endpoints as the member list has voters.

A lease that was revoked while the generator stood still gave `FAILED`, as it should. The plain drill passed three times of three, with 76 to 85% of its cores taken.

**Three runs of 20 of the starved drill's test once exited with 1 and no report.** That was not reproduced in 48 runs. A shared port was the first guess, but each run has its own address.
The three had started together and took the usual time, and their generators printed nothing. Killing the stopped generator gives just that, so a signal from outside the test is the likely cause. It is not proved.

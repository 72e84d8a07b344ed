# Three scenarios went on before the client had made its next call

> Area: testing. Status: current. Result: Two now wait for their conditions, and one had found a bug. Random delays before calls find such races far sooner than repeats do.

- "A view that outgrows the stream is watched" counted watches as soon as the view had its keys. Those come with a read, and the watch follows. It now waits for the watch, and for a change through it.
- "Older instance wakes during the start" read the key as soon as `join` had returned. That was [a bug in Java](../clients/java-joined-before-its-second-put.md), and the scenario is unchanged.
- "Newer instance" went on once the key was there, when the join might still be unanswered. Its repeat then took the key back. It now waits until the member has joined.

The first failed once in a full run. The second showed only when the gate held back a third of all calls by up to 200 ms, in 2 of 5 runs. The third needed those delays and a crowded machine.
The Go module's tests passed with a quarter of its calls and goroutines held back by up to 60 ms. These delays were built in with `go test -overlay`, and are not in the tests.

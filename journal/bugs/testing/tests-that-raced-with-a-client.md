# Two scenarios looked before the client had sent its next call

> Area: testing. Status: current. Result: Both wait for their condition. Random delays before calls find such races far sooner than repeats do.

- "A view that outgrows the stream is watched" counted watches as soon as the view had its keys. Those come with a read, and the watch follows. It now waits for the watch, and for a change through it.
- "Older instance wakes during the start" read the key as soon as `join` had returned. Java's returns while its second put is on the way, and says `UNLISTED` until then. The other three libraries wait for that put, and are still held to it.

The first failed once in a full run. The second showed only when the gate held back a third of all calls by up to 200 ms, in 2 of 5 runs.
The Go module's tests passed with a quarter of its calls and goroutines held back by up to 60 ms. These delays were built in with `go test -overlay`, and are not in the tests.

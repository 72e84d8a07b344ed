# Java's `join` returned before its key was put

> Area: clients. Status: current. Result: `join` waits until it is known whose each key is, as in the other three libraries.

**Found by** the scenario "older instance wakes during the start", with [calls held back at random](../testing/tests-that-raced-with-a-client.md).

If an older instance puts the key between a start's grant and its put, the start takes the key with a second put. Java's `join` did not wait for that one, and returned an instance that was `UNLISTED` for a round trip.

The start now ends when every key has been put or found to be another process's. If the second put is rejected, `join` fails as it does for the first. If the lease is lost meanwhile, the start is made again.

**Test.** That scenario. With the delays it had failed in 2 of 5 runs, and now passed 30 of 30.

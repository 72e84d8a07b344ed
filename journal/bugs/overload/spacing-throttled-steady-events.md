# One passing queue throttled a shard's steady events

> Area: overload. Status: current. Result: Only deliveries well beyond the last seconds' usual rate count as a burst that is to be spread.

[Spacing](../../edges-under-load.md#an-event-for-every-client) took any 256 deliveries in 0.2 s for a burst, and spread as many over 0.4 s. So if a queue of 10 ms met a steady flow of over 1,300 a second, the shard sent half of that flow for the next 40 s.

It was found by reading. In `a_passing_queue_does_not_slow_steady_events`, one queue of 12 ms for 0.1 s delayed later events by 621 ms. They now stay under 250 ms.

**Left:** after bursts that did overflow, an event for every client takes over 250 ms for 30 to 80 s. A key with three or more watches on a shard can wait behind it. A lock's predecessor has fewer, and never waits.

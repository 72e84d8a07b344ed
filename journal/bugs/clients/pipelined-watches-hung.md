# With the dial options, thousands of watches hung for good

> Area: clients. Status: current. Result: Sending on a stream of pipelined watches never blocks.

**Found by** reading the [pipeline](../../quiet-go-client.md#pipelined-watches), and shown with 4,000 watches that each had an event to catch up on and were then cancelled.

A node stops reading requests while its replies are not being read. etcd's client sends and receives in one loop, which is safe while it has one
creation outstanding. With thousands outstanding the stream's window was full, so a cancellation blocked that loop, and nothing read the replies.
Not even the watches' contexts ended it. Every request now joins one queue, which another goroutine sends, as in the module.

**Test.** `TestDialOptionsCancelWatchesWhileThousandsAreBeingCreated`.

## A refusal still disturbs the other watches

A watch that lacked permission failed its stream, and two quiet watches on it, whose places had been compacted, ended. With 0.5.0 they went on.
etcd's client takes a reason for an end only from a creation's answer, so the alternative is to close the refused watch without one.
It happens once in a client's life, is reported to the program, and is what any closed connection does. The manual now says so.

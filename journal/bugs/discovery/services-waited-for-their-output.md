# A full or stalled log ended or froze the commands that run as services

> Area: discovery. Status: current. Result: `register`, `resolver`, `render --watch`, `fleet --http` and `backup --follow` hand both outputs to the node's log writer, which has a thread of its own and drops what it cannot write.

**Found by** trials of public reports about other stores: 0.4/field-1, 0.4/field-4, 0.4/field-5 and 0.4/field-7.

**How it showed.** With its log's disk full, `register` withdrew all its services and exited, and the resolver did not start. With a pipe that nobody read, the resolver and `render` stopped following the store, and `register` kept a dead service listed.

**Cause.** They printed on the threads that do their work, and took a failed print for a fatal error.

**Fix.** `register`, `resolver`, `render --watch`, `fleet --http` and `backup --follow` hand both outputs to the node's log writer, which has a thread of its own and drops what it cannot write.

**Not changed.** `watch`, `discover --watch`, `fleet --watch`, and `lock`, `elect` and `assign` without a command print for a reader that acts on each line. They still wait for it, and end without it.

**Cost.** Two more threads. Lines can be lost, and the order between the two outputs is not kept. An exit waits up to 1 s for the last lines. `register | head -1` no longer ends by itself.

**Test.** `services_go_on_while_their_output_is_full_or_unread`.

# Pipelined writes that waited out a pause undid a later write

> Area: serving. Status: current. Result: A socket dates its input by when it became readable.

**Found by** the check of known bugs (`0.4/late-1`, `0.4/J4`). It is what [the first fix](../leases/abandoned-write-applied.md) left.

**How it showed.** 100 connections each sent 200 puts to a paused node. 12 s later a put of the same key was confirmed elsewhere. When the node resumed, the key went back to the abandoned value.

**Cause.** A request was dated when its call began. HTTP/1 begins a call only when the one before has ended, so the later ones in a pipeline looked new.
A connection in the listen queue also looked new if the listener woke more than 0.2 s after the shard.

**Fix.** The socket dates its input. Everything that is read before the socket is next empty has the date at which it became readable.
A new connection's first input is at least as old as the kernel says.

A client that keeps its pipeline full never leaves the socket empty, and at first had every write refused for good (`0.4/locks3-3`, found by the check of this change).
So the old date also ends once the bytes that were unread after the pause have been taken.

Closing an HTTP/1 connection at its first refusal was not built. It misses a write behind a read or a Lock call, and the reset would lose the refusals.

**Cost.** One system call for each plain connection. After a pause, a connection's writes are refused until it has been read as far as it had then sent, and under TLS for 24 KiB more.

**Left.** Bytes that were still in the client's own send buffer can arrive after the socket has been empty. The node cannot see that delay.

**Tests.** `a_pipeline_that_never_empties_writes_again_after_a_pause` and `a_pipelined_write_that_waited_out_a_pause_is_refused_however_late_it_is_read`. No test makes the listener wake late.

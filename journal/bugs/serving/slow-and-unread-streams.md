# Unread streams silenced their neighbours, and slow clients passed for stopped ones

> Area: serving. Status: current. Result: A stream pauses just beyond its window, and progress is counted in bytes.

**Finds:** front-5 (K29), front-12, front-3, front-8, by the tester of the front end.

**How it showed.** 60 unread watch streams silenced a watch that their connection did read, and 60 unread replies stopped its puts.
A steady reader of a RangeStream was disconnected. 80 large puts on a narrow link were all refused part way, for ever.

**Cause.** Chunks that waited for their own stream's window counted as the connection's backlog. Progress meant that an eighth of some
memory had been freed, and a RangeStream freed none of what it was judged by. An upload had 4 s, however steadily it came.

**Fix.**

- Chunks are made to fit the stream's window, and a stream pauses after 1 KiB beyond it. That counts against the connection only for its own bytes, and not against the
  4 MiB of replies. If such streams still fill the share, or the node needs the room, they are ended.
- Progress is bytes that left for the client: 16 KiB in the time allowed, however much waits. RangeStream counts with the replies.
- An upload is judged by what came in the last 4 s. Sixteen may be as slow as they like while they keep arriving, so some always finish.

**Cost.** Slow readers keep their memory longer, so newcomers are refused sooner. A stream can be ended in the middle of a message.

**Tests.** `TestUnreadStreamsAndRepliesHoldUpNothingBesideThem`, `TestStreamsThatFillTheirConnectionsShareAreEndedAndTheOthersGoOn`,
and in `crates/flow`, `a_slow_reader_of_a_vast_reply_stays_and_a_stopped_one_makes_way` and
`uploads_that_keep_arriving_finish_while_others_wait_and_stopped_ones_are_refused`.
`TestEventsStayTimelyBesideAStormAndUnreadStreams` is back at 200 streams. Their windows are now fixed: with gRPC's own they were not yet shut when the storm ended, and the client took 12 GB. `TestGrantThatWaitedForItsClientHasItsTTL` held its grant up
by means of front-12, and now does so with the grant's own window.

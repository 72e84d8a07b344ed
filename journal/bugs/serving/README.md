# Serving clients: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A stale read's age left out a suspend](age-left-out-a-suspend.md) | The consensus thread notes how far the boot clock is ahead, and publishes the time of the last applied probe by that clock (`crates/node/src/runtime/suspends.rs`) | current |
| [Dead machines' HTTP/1 watches locked the returning fleet out](dead-http-1-clients-stayed.md) | Such a connection's silence counts while the kernel repeats packets and has had no acknowledgement for a second | current |
| [A deadline inside a long reply came back as Internal](deadline-inside-a-reply.md) | The stream is reset with `CANCEL`, as grpc-go's server does at a deadline | current |
| [Bugs found by the comparison with etcd, real clients and fuzzing](early-compatibility.md) | A table of early bugs, with their fixes and tests | current |
| [Errors and exit codes that denied an applied write](errors-that-denied-a-write.md) | Any failure after an unanswered attempt is an unknown outcome | current |
| [Real clients waited behind handshakes and passwords](floods-of-handshakes-and-logins.md) | While fewer than half of a shard's handshakes lead to a request, a client that has waited 2 s is disconnected, and dials again | current |
| [A frozen client lost its streams after 20 s](frozen-client-lost-its-streams.md) | The kernel is asked whether the client's machine still answers | current |
| [The gateway rounded large numbers, and took a field twice](json-rounded-numbers.md) | Each request is first walked by its descriptor (`crates/server/src/web/spelling.rs`) | current |
| [The quota and limits refused what fitted, and rules kept what they should have dropped](limits-refused-what-fitted.md) | A request is judged by its net effect | current |
| [A pipeline that was longer than the receive buffer landed late](long-pipeline-landed-late.md) | A socket that holds 32 KiB after a pause may have been full | current |
| [A large revision or reply was built for each reader, outside the budget](long-replies-and-revisions.md) | A long revision is read once for all its watchers, within the budget | current |
| [Thousands of long messages kept a shard from its renewals](long-sends-crowd-out-renewals.md) | The parts of long messages, long replies and catch-ups wait in a line, as sockets do (`crates/server/src/front/work_line.rs`), and 32 go at a time | current |
| [Checking a long transaction took deletions times puts](long-transaction-check.md) | Puts are sorted once, and deletions looked up in them | current |
| [Limits that were loosened after a failure](loosened-limits.md) | Reviews each loosened limit, and restores the bound on replay | current |
| [The memory limit was read once](memory-limit-read-once.md) | The server reads the limit every 2 s, off its event loops | current |
| [Sessions that moved were passed over in the line of handshakes](moving-sessions-passed-over.md) | A shard counts the connections that turn out to be an instance's from elsewhere | current |
| [Pipelined writes that waited out a pause undid a later write](pipelined-writes-landed-late.md) | A socket dates its input by when it became readable | current |
| [`kick` and `top` could fail just after a start](question-before-shard.md) | A shard subscribes before its thread is spawned | current |
| [A quiet watch could not resume (core-12, leases-1, K41)](quiet-watch-cannot-resume.md) | Compaction by count leaves time for a progress notice | current |
| [A write whose reply was too long was called "not applied"](reply-too-long-denied-its-write.md) | The clients report an unknown outcome | current |
| [A reset cut off the replies of writes that had been applied](reset-cut-replies-off.md) | A connection that ends in good order discards its input until the client closes, or until 0.5 s after everything has been acknowledged, for 20 s at most (`front/connection/parting.rs`) | current |
| [Unread streams silenced their neighbours, and slow clients passed for stopped ones](slow-and-unread-streams.md) | A stream pauses just beyond its window, and progress is counted in bytes | current |
| [A starting node left a slow probe unanswered](slow-probe.md) | A silent connection is looked at again when it speaks | current |
| [Slow readers on `Attach` kept everybody from joining](slow-readers-stopped-joins.md) | Views wait half a second for room, and then begin with what there is | current |
| [Slow watchers of large revisions starved a fast one](slow-watchers-took-all-the-room.md) | Claims are granted from one line (`crates/flow/src/memory/line.rs`) | current |
| [Statuses that made a client repeat an applied write](statuses-that-repeat-a-write.md) | One rule turns every status that a client repeats into a time-out, once a write may have been applied | current |
| [A node whose disk hung did not exit on SIGTERM (stop-1)](stop-on-a-hung-disk.md) | A thread with its own signal handlers ends the process after 20 s | current |
| [Connections and waiting calls that nothing bounded](unbounded-connections-and-calls.md) | Waiting calls count against the connection's share | current |
| [Renewals, watches and backups that nothing bounded](uncounted-client-state.md) | They draw on the memory budget, or have limits | current |
| [One vast command holds up every other write](vast-command-holds-apply.md) | Open, though some such commands became quicker | current |
| [A stale read over WebSocket looked current](websocket-stale-read.md) | The headers come as fields of each message | current |
| [Work was weighed by a request's bytes, not by its effect](work-by-effect.md) | The state reports each command's effort, which counts as replay work | current |

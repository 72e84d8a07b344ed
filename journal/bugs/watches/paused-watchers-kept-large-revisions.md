# Paused watchers kept a live one from its large revisions

> Area: watches. Status: current. Result: A task of its own books the revision's true size on the client from the moment that it is read, until the stream takes it.

**Found by** the check of streams (`0.4/streams-1`).

**How it showed.** 24 watchers were paused just before a large deletion. The node held 140 MiB for them for good, and a healthy watcher got neither its next large revision nor any later event.

**Cause.** A watch that waited in line was granted its revision after its connection's deliveries had been paused for silence. It held the revision while it waited for room, and its client was booked with zero bytes.
A client that holds nothing always counts as getting on.

**Fix.** A task of its own books the revision's true size on the client from the moment that it is read, until the stream takes it. The usual check then cuts the client off after 4 s, if others wait.

A first try kept the booking only while the fetch was unfinished. The test still failed: a stream that is already waiting finishes its fetch, and only then finds no room.

**Cost.** One task for each watch that waits for a long revision. Each batch of silent clients that fills the room holds the line up for about 5 s.

**Left.** A page of history that a paused stream has fetched counts for the node, and still not for its client.

**Test.** `TestWatchersThatFellSilentInLineForLargeRevisionsBlockNobody`.

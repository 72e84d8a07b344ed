# One memory budget

> Area: overload. Status: current. Result: All buffers for clients draw on one budget.

Each buffer had a cap for its connection or its shard, and each connection was always allowed one largest message. So memory grew with the number of clients, and with the number of cores. One connection could also defeat itself: its renewals sat unread behind its own reads, its Unlock behind its own Lock calls, and its interleaved uploads were refused half way.

## What was measured

One node, a development build, on a busy 32-core machine; single runs. The tests are in `tests/go/front/{unread,busy}_test.go`, and `TIDEWATER_FULL_SIZE=1` gives the larger sizes. Memory is growth in resident MiB, and includes the log and history that puts fill.

| Load | 76b6cf1 | With the budget |
|---|---|---|
| One 1 MiB event, for 6,000 gRPC watchers; for 6,000 JSON watchers | | 15; 115 |
| 30 JSON clients leave a 20 MiB list unread; 100 | 1,091 | 3; 3 |
| 700 connections stop one byte short of 1 MiB; 3,000 | 1,685 | 234; 361 and 445 |
| 100 clients put 1 MiB; 3,000 | 417 | 295; 228 and 465 |
| 200 JSON watchers leave 0.9 MiB of short values unread | 600 | 172 |
| 4,000 gRPC watchers leave 4 MB of short events unread (not kept as a test) | 190 | 185 |
| 150 puts of 1 MiB on one connection: MiB uploaded | 228 | Under 165; under 1,100 for 1,000 |
| Reads answered before a renewal sent after the hundredth of 10,000 | 4,366 and 5,184 | 103 |
| 200 Lock calls on 100 streams; 17,000 on the default | Stops | 10 turns; 1,000 turns |

A small read took 15 to 20 µs of CPU just before the change and 15 to 24 µs after, in five alternated runs each. The machine's noise hides any difference under about 15%. By design it touches no lock and no shared counter.

## Choices

Only the chosen options were built, unless a figure is given.

| Question | Chosen | Not chosen |
|---|---|---|
| How to share | A client may hold half of what is free, as switches share their buffers. It needs no count of clients, and always leaves room for a newcomer. | Fixed caps, which are too small for one proxy or too large for 40,000. A slice for each shard would give a proxy a sixteenth. |
| Between uses | A part each, and a common half | One pool: a flood of calls would stop events |
| Long requests | Granted whole, and held back by the stream's window | Counting as bytes come, which refuses half way. Not reading the socket, which stops renewals. |
| A connection over its share | Not read, unless it keeps sessions | Always refusing: a flood would then spend the CPU on refusals |
| JSON | Translated as it is sent, with long values shared until their base64 is due | Whole replies under the budget: 100 slow lists would go three at a time |
| Unlock behind waiters | Lasting calls get three quarters of the streams | More streams alone, which moves the deadlock |
| Clients that do not read | Closed by the budget's rule | `TCP_USER_TIMEOUT`, which ended a reader that paused for 20 s on an empty node |
| Thread pools | One type, with a pool for reads and one for bcrypt | One set of threads: a few long reads would hold up every login |

## What went wrong on the way

- With a first window of 32 KiB and up to 160 MiB of uploads, 3,000 puts grew the node by 666 MiB. 16 KiB and 48 MiB together gave 465. They were not measured apart. The price is one more round trip for a connection's first request over 16 KiB.
- h2 cannot widen one stream's window. So the connection's initial window is raised while it has uploads and none waits, and the connection's own window grows by what waiting uploads have sent.
- I first let a connection's unsent replies fill its whole share, and dropped the limit of 4 MiB. `TestGrantThatWaitedForItsClientHasItsTTL` noticed. The limit stays, since working further ahead of a reader gains nothing.

## Stalled JSON watchers of one revision

Behind 600 that read nothing, a reader was still unserved after 60 s. The waves were far smaller than reckoned: each watcher
that waits for a grant counts about 330 KiB as events, so 600 borrowed the whole common part and left JSON its own 16 MiB.

| Option | Verdict |
|---|---|
| Newest first, or less patience while the line is long | Not built. A reader of the same revision stands anywhere in the line, and slow readers would be cut off |
| Translate as the client reads | Not built. An HTTP chunk begins with its length, so each message would be translated twice |
| Keep equal parts of the text once on each shard | Failed. 32 shards' copies were more than 16 MiB, and the line stood as before |
| Once on the node, with the last part too | Kept. Ten readers among the 600 were served in 1.2 s, and the node grew by 352 MiB (one run of a debug build) |

Each watcher still translated the revision for itself, and watchers of different revisions shared nothing.

## Stalled JSON watchers of different revisions

So the option that had been passed over replaced all of that: a long message is translated twice, once for its length and
again as the client reads. The gateway is handed the events before they are encoded, which makes a second pass possible
without a copy. Nothing is granted, so nobody waits. The use `Json`, its lines, its excuse and the table of common texts are gone.

| Debug build, one run | Granted whole | Translated twice |
|---|---|---|
| A reader behind 600 stalled watchers of different texts | 32 s | 9 ms |
| Ten readers among 600 stalled watchers of one revision; growth | 1.2 s; 352 MiB | 0.15 s; under 210 MiB |

The price is twice the translation for a message over 16 KiB. A stalled watcher's records count as events, up to 4 MiB, and
once for all who are owed the same ones.

## What is left

- Those that read nothing are cut off in waves of about 130 MiB every 5 s. Stalled uploads hold up other uploads for a wave or more.
- Every client may hold one chunk however full the node is, so the budget can be overdrawn until the stalled ones are closed.
- Connections, open streams, watches, the list cache and TLS's buffers are outside it. So are calls that wait for admission, and what a long read uses while it runs. Replaced values that a slow reply keeps alive are estimated, not counted.

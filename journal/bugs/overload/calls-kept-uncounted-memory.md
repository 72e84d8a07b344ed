# Calls kept gigabytes outside the memory budget

> Area: overload. Status: current. Result: A request is charged for its decoded size before it is decoded.

**Found by** testers' scripts on real processes: 0.4/rights-2, 0.4/rights-3, 0.4/load-3, 0.4/load-4 and 0.4/streams-4.

**Cause.** A call was charged for its bytes on the wire, and not for what it kept alive.

| Find | What was kept | Before | After | Fix |
|---|---|---|---|---|
| rights-2 | 200 MiB of decoded, nested branches for a request of 1.4 MB, even with no login | 2,504 MiB | 131 MiB | `api/decoding.rs` counts a request's lists before they are decoded. The call is charged that, and is refused past 48 MiB |
| rights-3 | A copy of 4,096 partitions in each waiting or unread Assign | 1,219 MiB | 233 MiB | The copy is dropped before the wait. A write and the reply each need a permit |
| load-4 | A large value that was half sent, and then replaced | Over 1,024 MiB | 401 MiB | The rest of a long record stays a record, so the review of a slow reply sees it |
| streams-4 | 100 large values at the end of a list of 100,000 small ones | 2,234 MiB | 694 MiB | The review samples by bytes, and not by position |
| load-3 | A different replaced value for each slow watcher. It was counted, but nothing acted on the count | Over 1,024 MiB | 777 MiB | While events overdraw the budget, a stream that has kept over 32 KiB for 6 s ends with Unavailable |

The test of Assign also found that the JSON gateway did not count the part of a reply that it had yet to translate: 457 MiB for 1,500
unread calls. It does now.

**Tried.** At first only the watch's handler ended slow streams, and load-3 still showed, with 774 MiB counted. One large value is
queued as a single chunk, after which the handler has nothing in hand. So the connection's check also looks at each stream's next chunk.

Making recent events wait for room was not tried again: a few slow clients then stop all watches ([large events](../../large-events.md)).
A value that thousands share ends none of them, since each holder's part is small.

**Cost.** A slow watcher may have to resume, and on the JSON gateway loses its connection. Events can still overdraw the budget by what
is written in about 7 s: 332 MiB were counted in load-3. A transaction of more than about 80,000 nested branches is now too large.
Each transaction is scanned once more, and so is each long list.

**Tests.** Those in `tests/go/front/kept_test.go`. Each fails without its fix.

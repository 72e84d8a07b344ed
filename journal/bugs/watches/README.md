# History and watches: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Filtered watches that caught up stalled their node](filtered-watches-stalled-a-node.md) | A turn also ends once it has looked at 2,048 changes, in history or among its group's latest ones | current |
| [Paused watchers kept a live one from its large revisions](paused-watchers-kept-large-revisions.md) | A task of its own books the revision's true size on the client from the moment that it is read, until the stream takes it | current |
| [A tenant's limit on watches stopped two commands that only read](reads-took-a-watch.md) | Root's reads of history pass the limit | current |
| [A release waited behind a held progress notice](release-behind-a-held-notice.md) | A single key's reminder waits only briefly, since no change can hurry a watch that is already queued | current |
| [One client's searches by age cost others their sessions](search-by-age-held-a-shard.md) | Each node of the tree that the search enters counts against the read's 1,024 keys, and past that the read goes to a worker | current |
| [Watch streams that stopped in mid-request blocked others' long puts](stuck-watches-kept-uploads.md) | `Inbound::attend_during` goes on receiving one message during such a wait | current |

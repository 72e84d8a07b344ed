# An old site that lives in the simulator

> Area: testing. Status: current. Result: The takeover scenario keeps the old majority and its clients alive.

The scenario `takeover` killed the lost site, stopped every client, and held grants for 2 s. So it reached neither a living old majority, nor the default hold, nor a holder that outlives a takeover. It also skipped its check for lost writes when all history was dropped.

The old site is now dead, paused or cut off, and in three runs of four it returns at a random time. The oracle knows one history, so the old site's steps run with the old oracle and sessions swapped in. Teaching every check two histories was weighed, and would have touched all of them.

| New check | It fails with this put back |
|---|---|
| The hold outlasts a lock of 75 s that a survivor had logged | A hold that ignores the log's tail |
| The successor serves only while its majorities are most of the survivors | A founder that serves alone |
| A takeover that never opened leaves the old cluster serving, and one that opened stops it for good | Not tried |
| The successor's first keys are the old ones, whatever became of history | Not tried |

The sessions go on with both clusters. Each tries its old lease and token on the successor, and asks for a lease throughout the hold. A new holder's token must be above every old revision, and come after the last promise to any old holder. A takeover that drops all history is no longer excused for that alone.

**Left.** The successor has no lists or watches, since its oracle knows only the leased keys that it inherited. The operators give up at the first refusal once the old site is back.

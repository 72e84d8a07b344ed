# A tenant's limit on watches stopped two commands that only read

> Area: watches. Status: current. Result: Root's reads of history pass the limit.

| Find | From the check of | How it showed | Fix |
|---|---|---|---|
| `0.4/tools2-6` | The operator's tools | Root's `history` of a prefix at its limit exited with 1 | Its watch asks to be `unlimited`. A node heeds that from root alone, who could lift the limit anyway |
| `0.4/clients2-9` | The clients | So did a plain `discover` | It lists the keys, and opens a view only for `--watch` |

Both commands read through a watch. A tenant's own `history` at first still failed at its limit. Heeding `unlimited` from a tenant would have ended the limit. So where the limit refuses such a watch, and it is its stream's only one, the node sends it the past up to the head of that moment and then cancels it with the limit's error. It holds nothing that an empty stream does not. If that node lags, the command asks again. It still counts as a hit of the limit.

The test is `a_limit_on_watches_stops_neither_history_nor_a_plain_discover`. It demanded the tenant's failure, and now demands that the same request brings no watch of the future.

# A tenant's limit on watches stopped two commands that only read

| Find | From the check of | How it showed | Fix |
|---|---|---|---|
| `0.4/tools2-6` | The operator's tools | Root's `history` of a prefix at its limit exited with 1 | Its watch asks to be `unlimited`. A node heeds that from root alone, who could lift the limit anyway |
| `0.4/clients2-9` | The clients | So did a plain `discover` | It lists the keys, and opens a view only for `--watch` |

Both commands read through a watch. A tenant's own `history` still takes one of its watches. Exempting it needs a watch that the node ends at the present, and so a revision more in every watch, or a second way to read history.

The test is `a_limit_on_watches_stops_neither_roots_history_nor_a_plain_discover`.

# Import cycles

> Area: operations. Status: current. Result: Moving shared items below their users left 6 of 22 cycles between source files.

A cycle here is a set of files that reach each other by their imports. All were within crates. The count misses some names that come through a crate's root, such as `State`, and 0.5.0 had 18.

Most had one cause: a constant, a type or a helper lived in the first file that needed it, and a file below came to need it too. Each moved down, or into a new file: `event` in `watch`; `authorities` and `options` in `x509`; `call`, `prospects` and `vitals/measuring` in `edge`; `costs`, `requests`, `key_head` and `parallel/pool` in `state`. Only one needed more than a move: a range now returns what it read, and `Reply` wraps that. The checkpointer, which was the longest file, gave `room` and `merging` their own.

| What is left | Why |
|---|---|
| `sim`, `storm` (two), and the drill's generator | A world or an instance holds its parts, and each part's steps are methods of that world. Parting them is a redesign |
| `Core`'s roles in `consensus` | The same: the leader's state holds parts whose steps read all of it |
| A shard, its scheduling and its connections in `server` | Each really holds the other |

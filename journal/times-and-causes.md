# Times and causes of changes

> Area: watches. Status: current. Result: The leader dates each entry, and the state records why each key went.

An operator could not tell when a key changed, or whether it was deleted, revoked or expired. History had neither. Its retention has
a clock, but that is each node's own, stands still while the node is down, and after a restart knows one time for each segment.

## Where they are kept

Only the last was built; the others were judged from the code.

| Option | Verdict |
|---|---|
| In each change, in history | Per key: a fleet's expiry would store the same time and cause for every tombstone. Segments, merging, salvage and transfer would all need a new format, gated while a member may be 0.1.0 |
| A table in each segment's footer | Per revision, but the same four places change, since nodes cut segments at different points. A lock older than the retention would have no age |
| A file of each node's own | Nodes would disagree, and a repaired node would have nothing |
| **Marks in the state, only where the value changes** | Checkpoints and snapshots carry them already, and 0.1.0 skips the field. The price is a bound, past which the oldest are unknown, and that every checkpoint holds them all |

They are not in the state's hash, which must equal 0.1.0's.

A cause is marked only at a deletion, so puts between revocations add nothing: a blip's expiry is one mark.

## Cost

Four hours of simulated entries, ten a second with 20 puts each, applied to `State` with and without dates under callgrind:
5,288.6 million instructions against 5,282.1, or 45 for each entry. The checkpoint's head grew by 43,556 bytes. By the code, an entry
is 6 bytes longer, the consensus thread reads the wall clock once a round, and a deletion costs one comparison, whatever its keys.
Tenths of a second would take ten times the marks, and revisions give the order anyway.

## Which clock

The lease clock is in the log already, but it stops whenever clients might not renew, which is just when an operator looks. So entries
carry the leader's wall clock. Forcing it to rise would let one leader that is years ahead spoil every later time. It is stored as
read, and a look-up returns the earliest and latest revision that fit.

Checked by hand on three nodes: 0.1.0, then mixed under each kind of leader, then with one leader's clock three years ahead. The 0.1.0
nodes kept up. Undated changes showed as unknown, `get --at` refused across the wrong clock, and times were right again after it.

## Found on the way

`lock` and `elect` delete their key and revoke their lease at the same moment, so a clean exit shows as either `deleted` or `revoked`.

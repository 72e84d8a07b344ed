# Repairing logs and checkpoints

> Area: recovery. Status: current. Result: Gaps in a log are fetched from peers, and nothing is erased before its replacement is durable.

## The problem
Power cuts and failed calls lost nothing in some 3,500 trials. What recovery did next lost data.
With one flipped bit in each of five logs, each in a different write, every node cut its log at
the bad frame before it had asked anyone: 950 of 1,000 acknowledged writes were then on no disk,
though each had been intact on four. A flipped bit in an empty spare segment stopped a lone node and
its backup. An unreadable sector stopped a node at every start. And only history was scrubbed, so
rot in the other files waited for a start, which in a blackout comes to all nodes at once.

## Filling gaps
| Option | Verdict |
|---|---|
| Every damaged log becomes a new incarnation, its files set aside | Safe, but three damaged nodes of five need an operator though nothing is lost. Kept for a lost tail |
| Faulty entries inside Raft, as in protocol-aware recovery | Needs a leader that can be elected with holes, and raft-rs assumes a whole log. It also stores each entry's index and term apart from it, which costs a second write |
| **Fill the gaps before Raft starts** | Chosen. Consensus never sees a hole, and nothing is added to a write |

It works because every frame already repeats the hard state and the log's last position. The frame
after a hole gives the term, the vote and an *anchor*, and log matching does the rest.

Wrong guesses on the way:
- *The frames before a hole are good.* They may have been replaced by the lost frames. They count only
  if committed, or if they match from the anchor down, exactly as a peer's entries must.
- *A peer must hold the anchor.* Then two nodes with adjacent holes wait for each other. An entry of the
  anchor's term just below it proves as much.
- *Entries are enough.* A peer may have trimmed them. So a node may also start its log after an
  entry that a peer has applied, which is what installing a snapshot does, and then fetch the snapshot.

The model in `storage/tests/log_repair.rs` builds five real logs over many short terms, damages all
of them, and lets them ask each other at random. A filled log must equal the original, entry for
entry, so to Raft nothing has happened. In 100,000 seeds, 33,497 logs were filled and 11,602 skipped to a
committed entry, none wrongly. Another 43,635 were left waiting, since two thirds of the seeds allow
little or no asking. Of five rules that were broken on purpose, it caught three within 40 seeds. The other two concern
a checkpoint that conflicts with the log, which it seldom makes, so they have a test of their own.

The first version read an unreadable page as zeroes at start-up, and not when it copied the frames.
A value that *was* zeroes passed the first read and failed the second. The simulator found that,
and that rewritten frames of 256 KiB let the next flipped bit cost hundreds of entries. They are 4 KiB.

What it does not do: protocol-aware recovery discards a lost entry once a majority says that it never
had it. Here such a node waits for a leader instead, which saves a second voting protocol. If there can be none,
it waits for an operator: [copying a peer's log lost writes](bugs/storage/damage-without-a-majority.md).

## Making the repair durable
| Option | Verdict |
|---|---|
| Patch the frame in place | The bytes are unknown, only the entries. The sector may be bad |
| Append the entries again | One frame must hold the whole suffix, or a crash drops its end. Every read of it would then check hundreds of MB |
| Patch files beside the segments | A second kind of file for the reader, the trimmer and the scrubber |
| **Write the whole log as one new segment, and rename it** | Chosen. It costs one copy of the log, once. No file with a bad sector stays in use, so harmless damage takes the same path |

## The mark
Each append rewrites a block that holds synced frames. If that block was lost in a power cut, the
only witness was a mark that could be 30 s old, and 30 acknowledged writes went without a warning.
Aligning frames to 4 KiB would multiply the bytes of small writes many times, and syncing the mark with each
frame would double the syncs. So upkeep syncs it about twice a second, and the docs state what is left.
The mark also repeats the frame's summary, so a damaged last frame is a gap like any other, but only
if its header is intact: damage that took the header may have taken later frames too.

## Checkpoints that are all damaged
If the log reaches back far enough, replay stands in for the file. Otherwise one whole copy is needed.

| Option | Why not |
|---|---|
| Fetch the bad chunk from a peer | Members checkpoint at different indexes on purpose, so no two have the same chunk |
| Rebuild it from a peer's chunk and history | History has no leases or users, may be compacted, and a small store is one chunk, damaged everywhere |
| Search for the flipped bit, with the checksum as judge | By arithmetic, minutes for each chunk, and no help for a lost sector, which is how disks fail |

So nodes wait with their files, and the scrubber makes the case rare: it needs the same kind of
file to rot on every node within one pass, and then a blackout.

## Backups from a folder
Recovery tidies, rewrites and stamps. A read-only twin of each step would drift from it, so salvage
runs the real recovery on an overlay that keeps changes in memory.

# Damage to the end of the log passed for a torn write (reports-1, K4)

> Area: storage. Status: current. Result: Frames are padded to 4 KiB, and a blank marks the log's end.

**Found by** a check of public reports against a real process (reports-1), and by the simulator's
seed 4112664 (K4).

**How it showed.** A power cut zeroed the block to which a lone node was appending. It served on
without 22 acknowledged puts, and used their revisions again. In the seed, one damage took the last
frames and a second took the mark that showed it.

**Cause.** Frames shared blocks, so an append could spoil synced ones. The only witness of the last
frames was the mark, which lagged by half a second, and whose absence was taken for good news.

**Fix.**
- Each frame is padded to 4 KiB. A start writes the last frame again only if the mark does not cover it.
- The same write puts a blank where the next frame will go. Without a mark, a log whose blank is gone
  has lost its tail. The writer wipes the blank when it moves on to another segment.
- A sole voter syncs the mark before it acknowledges, so damage to its last frame is always noticed.
- A frame that cannot be read is not taken for torn, unless the mark is exact.

No version changes. The stride is a trailing field that older builds do not read, and they have always
searched for the next frame, so they open such a log and append to it.

With peers the mark still lags. Damage to the last frames just after a power cut is then a silent
rollback of that node, which the survey at its start deals with.

**Cost.** A sync takes at least 4 KiB of log and writes two blocks. With small writes that come one at a
time, the 64 MiB kept for an absent peer hold 16,000 of them, and a checkpoint is also due once padding
would take a period to read. A sole voter's write takes two syncs in turn.

**Tests.** The last five in `crates/storage/tests/log_repair.rs`. The simulator deals the second damage
again, and seed 4112664 is among the fixed ones.

# Storage and starting: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A snapshot replaced the last copy of a revision's history (seeds-4)](a-snapshot-replaced-the-last-copy.md) | Open. With one disk lost and both other voters behind, the store was compacted past one revision. No key was lost, and no watch had a gap | current |
| [Under `ulimit -v` a node aborted at a third of its quota](arenas-filled-address-space.md) | Under such a limit, the process keeps glibc to one arena | current |
| [A small node with many cores aborted within its quota](arenas-outgrew-a-small-node.md) | A node with under 4 GiB has one arena for each 256 MiB. The number is fixed before `main`, so `serve` first runs itself again with that option in its environment | current |
| [A slow backup could run a full node out of memory](backup-kept-replaced-values.md) | While a backup runs, the node reads its resident memory ten times a second | current |
| [A checkpoint that failed once could lose its room for good](checkpoint-gave-up-its-room.md) | A failed checkpoint leaves nothing behind, and keeps its room | current |
| [A slow checkpoint could run a full node out of memory](checkpoint-kept-replaced-values.md) | While either is under way, the node watches its resident memory as it does during a backup | current |
| ["Compacted" named a revision that was itself refused (operator-29)](compacted-names-a-skipped-revision.md) | The error names the end of the skipped revisions | current |
| [Damage that two readers found at once was never repaired from remains](damage-found-twice.md) | A file goes on that list only in the step that takes it out of use | current |
| [A damaged log waited for a leader that needed its vote (K22, K42, open), and its repair lost writes (mend-1 to mend-5)](damage-without-a-majority.md) | The repair that lost writes was undone, so such nodes wait | current |
| [A damaged value that no peer could be asked for (storage-7, operator-10)](damaged-values.md) | A lone node stops only for a live value, and salvage loads what is intact | current |
| [History that a full disk dropped was never written again](dropped-history.md) | Dropped history is written once there is room, and counts as missing until then | current |
| [Bugs found in storage](early-storage.md) | A table of early bugs, with their causes and tests | current |
| [Damage to the end of the log passed for a torn write (reports-1, K4)](end-of-the-log.md) | Frames are padded to 4 KiB, and a blank marks the log's end | current |
| [A read that failed once was taken for lost bytes (power-2, power-5, power-6)](failed-reads.md) | `StorageError::Damaged` says whether the damage may pass | current |
| [A file system that reports no size counted as full](file-system-without-size.md) | With no blocks at all, `RealDisk` reports 1 PiB of size and of free space | current |
| [Faults in the first fixes for full disks (operator-42, operator-43, operator-44, operator-46)](full-disk-regressions.md) | Mends four regressions, one of which stopped the node | current |
| [A full disk went unnoticed on a file system that reports no size](full-disk-without-a-size.md) | When a write finds no room there, what the node's files then take counts as the disk's size, for a minute (`disk/learned_size.rs`) | current |
| [History was given up although it could have been kept (K7, X6)](history-that-could-be-kept.md) | Members join what is left of a broken revision before it is given up | current |
| [Kept values were promised room that a checkpoint had just taken](kept-values-and-an-old-measurement.md) | A put that keeps its value is admitted by the free space of that moment. A stall on a full disk was real, and this is its likely cause | current |
| [The log took the room of a checkpoint that would have fitted (full-7)](log-took-the-checkpoints-room.md) | A failure records how much room the checkpoint needs | current |
| [A log that was moved off a full disk left no trace](move-off-a-full-disk-left-no-trace.md) | If the log has moved, the start spends the ballast on the file, and fails if there is still no room | current |
| [The next checkpoint lost its room, and then nothing committed](next-checkpoint-has-no-room.md) | Apply counts what each entry adds to the next run and index, outside the state and its hash | current |
| [A disk that the store had filled left no way out (storage-4, storage-5)](no-way-out-of-a-full-disk.md) | Room is kept for the next checkpoint | current |
| [A node with less memory than the others can run out of it](node-with-less-memory.md) | Partly fixed: backups and checkpoints give memory back | current |
| [One node's disk or clock decided for history (storage-6, storage-10, storage-13, K17, K7)](one-disk-decides-for-history.md) | History is compacted for room only if a majority cannot afford it | current |
| [One voter's full disk kept every instance from starting](one-full-voter-stopped-sessions.md) | While the voters with room are a majority, a full disk counts as a quota of nothing | current |
| [One full voter stopped every node's puts (operator-41, X17)](outgrown-voter.md) | A node that is not serving does not ask the others to stop | current |
| [A smaller node ran out of memory under another's quota (K35)](quota-of-another-node.md) | Each node lists its quota in the roster, and judges writes by the least of its own and the voters'. The quota still travels in the proposal, so apply and the formats are unchanged | current |
| [A node was ready before it had its history (K8)](ready-without-history.md) | A new check, `history`, fails from a member's start until it has the history that others offer | current |
| [Two commands named a revision that could not be used (operator-63, operator-69)](revisions-that-cannot-be-used.md) | The messages say what can be used | current |
| [A node with under 4 GiB did not start without /proc](small-node-needed-proc.md) | A first fix warned, named the variable that has the same effect, and served | current |
| [A stalled list kept history until the disk was nearly full](stalled-list-filled-the-disk.md) | Held history takes no more of the disk than it leaves free | current |
| [A full disk refused a transaction that would have freed it](transaction-on-a-full-disk.md) | The node looks at its state, and takes a transaction if each branch would delete at least twice what it may put | current |
| [Two volumes of one size pass for one disk (open)](two-volumes-of-one-size.md) | Open: no fix was tried | current |

# A restarted voter took its floor from a node that could not be elected

> Area: consensus. Status: current. Result: The voter copies the log up to its floor from a peer that has it.

**Found** by the scripts for members-6, and for members-14, which is K19.

**How it showed.** A connected majority had no leader until one more node was stopped. That node held an entry that never committed, or a history that the others had abandoned.

**Cause.** A voter that cannot prove its log votes only for logs as good as the best that it hears of, its *floor*, in case its disk was rolled back. Only a leader could bring its own log up to the floor.

## First fix: a lower floor

After two election timeouts without a leader the floor leaves out what the answers prove was promised to nobody (`claim_of` in `gate.rs`): what a leader that has stepped down did not commit, what a follower with a stalled disk has not synced, and a log that a majority's committed entries exclude. For that, an answer carries the last 256 leaders' marks, up to 6 KiB.

That left one case. A follower has synced an entry, its leader is dead or has restarted, and the follower cannot be elected. A voter that hears of the entry cannot tell it from a committed write which it has forgotten itself: both leave the same disks and the same answers. The wrong guess was that the voter must therefore wait. It need not know which it is, if it keeps the entry either way.

## Second fix: copy the log

| Option | Outcome |
|---|---|
| Drop the highest answer after a wait | Loses a write that only its holder and a rolled-back node had |
| Fall back on the highest commit index reported | The same, since followers and restarted leaders know only an old one |
| The restart note | A restarted process has no floor. A rebooted machine still has one |
| Copy the holder's log up to the floor, and stand | Chosen: `core/log_fetch.rs` |

It covers a holder that reaches too few voters, one whose log is a copy, one that lacks its checkpoint, and one whose disk has stalled. It starts only when the floor has been lowered as far as it goes, so an ordinary power cut never uses it. If the holder has trimmed its log, the voter first fetches a snapshot, from the holder or from another voter.

**Why it is safe.** Raft's proof needs this: a voter that acknowledges an entry of term T to that term's leader, which then commits it, keeps the entry. A piece is taken only if the sender's log, as the piece itself states it, is more up to date than the voter's is now.

- If both end in one term, the voter's log is a prefix of the sender's, and nothing is replaced.
- If the sender's ends in a later term U, it is a prefix of the log of U's leader, with all of that leader's earlier entries. So it holds every entry that is ever committed in a term before U, and the voter has none from U on.

The voter moves to term U first, so no earlier leader gets another acknowledgement. It acknowledges no copied entry. They commit with its own first entry, if it is elected.

**Atomic replacement is not needed.** The first plan was to gather the whole tail and swap it in one write, since a log that is cut and half refilled can be less up to date than before. But what is cut is exactly what U's leader would have cut, with appends that are split in the same way. Gathering would also have needed memory without bound. What does matter is to compare the logs again at each piece: a late piece could otherwise replace what a later leader has committed.

A history that any answering node's committed entries exclude is not copied, so that an abandoned history overwrites nothing.

**Measured** on five debug processes on a busy machine, from the voter's start to the first commit: 2.5 s in three runs, where it had never come. With 200 MB to catch up by snapshot it took 4.6 s. With the dead leader and the two other voters on `d0e4c37`, 2.5 and 4.1 s.

**Slow links.** At first a request was repeated every second, and each copy of a piece caused another request. Where a piece took over a second, the copies multiplied: 6 MiB at 3 Mbit/s had not arrived after 60 s, and there was no leader meanwhile. Now a request is not repeated while bytes are arriving, and a second copy is ignored. The same case takes 19 s, of which the link needs 17.

**What is left.** The voter waits, as before, while no holder can send the entries: its link drops large packets, or it runs `d0e4c37`, which ignores the request. Stopping that holder ends the wait, given one more voter or the operator's word.

## Tests

The simulator had reached the case in one seed of a long run, because the members that it left out were always cut off from everyone. One may now keep a link, and a stage and a fault strand a follower on purpose. In the scenario `stranded-followers`, 40 of 40 seeds fail without the copy.

`stories/log_fetch.rs` has the copy, and `TestMajorityCommitsBesideAnUnelectableFollower` runs it on real processes. The stories of the floor in `stories/recovery.rs` now drop the holder's entries, so that they still show the voter waiting, or lowering its floor. `stories/divergence.rs` has the abandoned history.

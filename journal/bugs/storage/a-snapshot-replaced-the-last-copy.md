# A snapshot replaced the last copy of a revision's history (seeds-4)

> Area: storage. Status: current. Result: Open. With one disk lost and both other voters behind, the store was compacted past one revision. No key was lost, and no watch had a gap.

**Found by** `tidewater-sim --seed 1010252913` at `9c2a80dd`, one of 45,000 fresh seeds: "the history of revision 71 was given up, though it is retained from 1".

**Cause.** Three voters, with failing syncs and links that lose large packets.

1. A and C committed entries 93 and 94, in term 3. Revision 71 came after entry 92. C had heard of commits only through 92, and then logged two entries of term 4 that never committed.
2. B was far behind, and took A's snapshot at 94. Before B had fetched the history that it skipped, A's disk was rolled back to its start.
3. The last copy was now in C's log. But the others had trimmed theirs through 127, so no message named a position that C held, and it never learnt that 93 and 94 were committed.
4. C took a snapshot, which replaced its log. No member had the revision, so the store was compacted past it.

**Not changed.** The offer of a snapshot lists where each of the sender's terms begins, with its nonce. From that C could tell that its entries of term 3 are committed, and apply them first. That is a new way to commit an entry, so it needs its own proof and many seeds. The simulator's check stays as it is.

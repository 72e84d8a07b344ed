# A rebooted voter could not copy a log over a link that drops large packets

> Area: recovery. Status: current. Result: Once a request has brought nothing for a second, the voter also asks for the piece in slices of 512 bytes, on the control lane (`core/log_slices.rs`).

**Found by** the review of the known bugs (the rest of `0.4/M34`).

**How it showed.** Three connected voters of five elected nobody. One had rebooted, and needed [the log of a follower](../consensus/floor-that-nobody-reaches.md) that could not be elected. That follower's answers came, and its entries did not.

**Cause.** A piece of the log is one message on the bulk lane, and holds at least one whole entry.

**Fix.** Once a request has brought nothing for a second, the voter also asks for the piece in slices of 512 bytes, on the control lane (`core/log_slices.rs`). It then judges that piece by the same code as any other, so the argument for safety is unchanged.

| Option | Why not |
|---|---|
| Ask for fewer entries | One entry can be larger than a packet |
| Send several slices at once | TCP joins them into large packets |
| Ask for slices instead of whole pieces | A link that failed for a second would then carry 512 bytes a round trip. So both are asked for |
| A field in the old request | 0.4.0 would ignore it, and queue another whole piece each second. It drops the new message |
| Clamp TCP's segment size after a stall | Not tried. It would also carry snapshots, but changes every peer connection |

**The whole lag came in slices (`0.4/fix16-3`).** A script on real nodes then showed a voter that had missed 5 MB waiting for over 100 s, 20 ms from the holder, though two other voters had all but the last entry.
After a request that brings nothing, the turn now also passes to voters that know of later committed entries. Only those entries are taken from them, and never from an abandoned history. That case now takes 5.3 s, against 3.8 on a sound link.

**The turn then stuck to a slow voter (`0.4/fix19-3`).** A script on real nodes paused a fast holder for 2 s, beside voters on links of 400 kbit/s. Their trickle postponed every retry, and nothing committed in 45 s.
Now only a holder's trickle does that. Another voter keeps the turn only while its pieces come in time and fit the log, and is not asked again while one is arriving.
That alone still failed one run of three. A slow voter had been asked for 8 MiB, and its forwarded writes share that connection. So other voters are asked only once slices have been coming for a second without a whole piece.
The paused holder now takes 4.5 to 6.1 s in eight runs, and the narrow one 7.3 s. `slow_voters_do_not_keep_the_turn_from_a_holder_whose_link_is_mended` and `no_other_voter_is_asked_while_the_holder_is_only_late` fail without this.

**Cost.** Beside a narrow holder, several voters may send the same piece, and a slow one's writes wait behind it. Two new messages. Slices carry 512 bytes for each round trip, which is 10 KB a second at 50 ms. The holder keeps one encoded piece for up to 6 s.

**What is left.** A slow holder keeps the turn beside faster voters, and a snapshot's sender is not chosen by speed. Entries that no other voter knows to be committed still come at that rate. A holder that runs 0.4.0 sends no slices. A snapshot is not sliced, so one that is needed must come from another voter.

**Tests.** `a_log_is_copied_over_a_link_that_drops_large_packets`, `slices_go_on_wherever_their_link_or_their_holder_fails`, and on real processes `TestMajorityCommitsBesideAnUnelectableFollowerThatLosesLargePackets`. `committed_entries_come_from_other_voters_if_the_holder_loses_large_packets` fails with slices alone. `a_piece_comes_whole_once_the_link_is_mended` guards the third row.
Three stories need a voter that gets no entries at all, so their network now drops slices too.

## Beside 0.4.0 (0.4/fix21-2, open)

A last check found that no helper is asked if the holder runs 0.4.0, which sends no slices. Nothing committed in 50 s, as in a cluster of 0.4.0 alone, nor beside a holder at 400 kbit/s. No fix was tried. `tests/known-bugs/core/older_log_behind_a_narrow_link.py` shows the wait beside 0.4.0.

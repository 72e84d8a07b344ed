# What an independent review found

> Area: testing. Status: current. Result: Early bugs in the server, watches, the state, locks and restores.

A model that had written none of it went through the server, watches, the state machine, the client's locks and sessions, and import and restore. The simulator does not reach the front end, so that came first.

## Bugs

"Seen" means that the regression test failed against the old binary. The others were found by reading, and only the fix was run.

| What happened | Cause and fix | Seen | Regression test |
|---|---|---|---|
| **Two clients could hold one lock.** A Lock or Campaign call was repeated under the same lease, the original won, and the repeat was cancelled on a node that had not yet seen the release. It deleted the winner's key while the lease lived on. Fenced writes still failed. | The repeat asked whether the key held the lock when it joined, not when it left. Its withdrawal now commits only while a predecessor exists. | Yes | `a_cancelled_repeat_does_not_take_the_lock_from_the_call_that_won` |
| One transaction could stall apply on every node for hours, and again at each replay, or exhaust memory. | Nesting lets 1.5 MiB hold 100,000 ranges, each over the whole store. They may now cover the store twice, plus a million keys. | No | `one_transaction_cannot_scan_the_store_over_and_over` |
| Deleting 4 GiB of values at once, half the default quota, aborted every node with a `prev_kv` watcher. Below that, each stalled watcher held the whole revision encoded. | A revision is one message, built whole. Long ones are now encoded as they are taken, and fragmented past 2 GiB. | No | `a_revision_too_large_for_grpc_goes_in_fragments_and_is_encoded_as_it_is_taken` |
| One connection's watches could hold 256 GiB. | The limit counted watches, and a key may be 2 MiB. Long ranges now weigh more. | Yes | `watches_on_very_long_keys_reach_the_limit_sooner` |
| Unread replies could hold gigabytes. | Only Range replies over 64 MiB were counted: no shorter ones, transactions or lease lists. All are now charged for what they hold. | Yes | `unread_replies_are_bounded_and_a_write_among_them_is_not_called_refused` |
| A write whose reply was too long was answered as if refused. | It is now "timed out". The gateway's message says that the request was carried out. | No | The same |
| Each connection could hold 64 MiB of unfinished requests, with no bound on the sum. | Past 128 MiB on a shard, each may hold one request. | No | None |
| A client that sent renewals on many streams and read none could hold 100 GB. | The limit of 16,384 was for each of 16,384 streams. It is now for the connection. | No | `more_renewals_than_a_connection_may_have_in_progress_are_all_answered`, for progress only |
| A flood of short transactions that each compare the whole store could keep other writes waiting. | The write lane was fair by bytes alone. Compared keys now count too. | No | None |
| Many overlapping watch ranges could hold a shard for seconds. | A slice counted changes, not matches. Past 100,000 matches the cursors read history, each in its own turn. | No | `a_change_that_matches_too_many_ranges_reaches_them_from_history` |
| Listing small keys through the JSON gateway took 1 KB of memory a key: 235 MiB for 245,760, so 2 GB for a full store, four at a time. | The reply was decoded whole into a tree of values. Long ones are now translated a field at a time: 48 MiB for the same list. | Measured | `a_long_reply_reads_the_same_as_if_it_were_translated_whole` |
| Lease lists, a lease's keys and read-only comparisons of ranges ran on a shard, under the state's lock. | They now run on a worker, against a snapshot. | No | Covered for answers, not for time |
| With authentication on, filling a lease was quadratic, in apply. | Each put checked every key of the lease. The check now skips a permitted interval at a time. | No | `one_forbidden_key_among_many_closes_a_lease` |
| After an import with only certificate users, the snapshot's checksum was enough to sign a token. | Password salts are the secret's only other input. No token now stands for a user without a password. | No | `no_token_stands_for_a_user_without_a_password` |
| After authentication was switched on, anonymous watches stayed open until the next write. They were sent no event. | Enabling does not raise the rules' revision, so nobody was woken. | Yes | `switching_authentication_on_ends_an_anonymous_watch` |
| `lagging_watches` was the length of the workers' queue. | It now counts watches that are owed an event from a second ago or more. | Yes | `a_large_revision_waits_for_its_reader_whose_watch_then_counts_as_lagging` |
| On a full disk, Resign, a cancelled Lock's withdrawal and Kubernetes' deletes were refused. | Every transaction counted as growth. Now only one that may put does. | No | `a_transaction_that_only_deletes_does_not_count_as_growth` |
| One rejected transaction could keep every other wide comparison off a node for hours. | The pause after a scan was reckoned from all the keys named, though apply stops at the limit. | No | `a_transaction_that_compares_too_much_is_rejected_and_does_not_shut_out_the_next` |
| The wiped first node of a grown cluster, protected by passwords alone, refused to start. | Its flags name only itself, so it was taken for a new cluster. That is now assumed only if its peer port is on loopback. | No | None |

Every other path to `REFUSED` or `no leader` was traced, and proposes nothing first. The one exception is harmless: a Lock call without a lease may leave an empty 60 s lease behind when its put is refused.

An unprotected client port on a cluster of several cannot be refused before the node has caught up: until then an empty founder looks just like a wiped member of a cluster with passwords. It warns at start and serves nobody meanwhile.

## Left as it is

- Memory is bounded for each connection, but flow-control windows and unsent bytes have no bound for the node beyond the number of connections.
- A cancelled repeat of a Lock call that is still waiting takes the original's place with it, as in etcd. The original is told that its session expired.

## Checks that their own authors changed

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| 5aa7a7b: no `prev_kv` for events at the compaction point, in the simulator and the hub's model | Yes. Kubernetes' `RunTestWatchFromZero` watches from exactly that point and requires an error, which etcd gives it by lacking `prev_kv`. | Yes. Both still compare every byte, and require `prev_kv` to be absent there and present later. The differential test lost an exemption. |
| 9fc8ed4: the disk-growth test sleeps between compactions and writes twice as much | Yes. Compacted history stays for 15 s by design, so phases shorter than that could not level off. | Yes, in proportion: growth must stay under half a phase, and a node that reclaims nothing grows by a whole one. |
| 5175b0b: the overload test judges commits by the log | **No.** It had found a real fault: a flood starved other connections' writes, which 24991a3 fixed. | It was not: the flood's own commits satisfied it, and the full-size limit went from 1 s to 3 s. The old check and limit have been restored, and every bystander's write must now succeed too. |

## A second review: identity, repair and restore

These parts were written side by side, so the reviewer read for what one of them assumed of another. Each test failed before its fix, except the first, whose fault was shown with the two real binaries.

| What happened | Cause and fix | Regression test |
|---|---|---|
| **Going back to the release and forward again left a node down for good**, and `backup --from-data-dir` refused its folder too. On a lone node that was every copy of the data. | Only peers refused the old binary, and no file did. It wrote frames without the log's names, which in an upgraded cluster marks a foreign log. The identity file now has version 2 once the cluster is upgraded. So it does while the node is diverged or incomplete, since the release would erase the one and let the other vote. Before that, going back works. | `an_upgraded_folder_is_closed_to_format_1` |
| **No new cluster paced a mass expiry.** Upgraded ones lost it with each replaced disk. | The apply thread asked whether the leader's member id was its own incarnation. Both are a `NodeId`, and the pacing had tests only inside consensus. It now asks for its role. | `the_leader_stops_the_clock_where_a_mass_expiry_begins` |
| **A backup from a folder could silently lack every leased key.** It took a damaged identity file, and no checkpoint since the founding. | Lease ids are drawn from the lineage, and salvage replayed with lineage zero, so puts named leases that did not exist. It now takes the lineage from the log. | `leases_keep_their_ids_without_an_identity_or_a_checkpoint` |
| A wiped member that was halfway through catching up gave a backup without a warning. | Only a blank log counted as incomplete, but a node with a founder's flags names its log before it asks anyone. | `a_wiped_member_that_could_have_founded_knows_that_it_is_incomplete` |

Accepting nameless frames whenever the stamp names a member id would also have mended the first. But the release would then go on serving an upgraded folder, with entries that it cannot read.

Found by reading, and left:

- Member ids and incarnations share one type, so the compiler cannot catch the second fault's kind. The other uses of `Store::id` in the node were checked by hand.
- A gap in a log is filled only by an upgraded peer. If all the others run the release, the node waits until one is upgraded, or is started under the release.
- `/readyz` waits for a replaced member's vote, but not for its history. Replacing every disk in turn on that signal alone can turn history into "compacted". `tidewater status` waits for both.
- `half_retention` counts revisions without `revision_before`, so after an import a quiet watch may get its notice early.

## A third review: cold start and overload

These too were written side by side. No lost write and no difference between a cold node and a warm one was found. Each test failed before its fix.

| What happened | Cause and fix | Regression test |
|---|---|---|
| **A node could stop sealing and checkpointing until a compaction, and in the end stop applying.** It took a snapshot at its own revision while it was loading, as after a spell of nothing but renewals. | History dropped its tail only for a later revision. The old state's stubs stayed there as previous values, and the new checkpoint could not fill them. Such a tail now goes too, and peers fill the gap. | `a_snapshot_of_the_same_revision_leaves_no_stub_of_the_old_state` |
| The same, after the loader gave a damaged value up because a peer had lost the revision at the compaction point. | Only the loader could unblock a seal, and it had ended. Once it has, a seal leaves a gap there. | `a_value_that_the_loader_gave_up_costs_only_its_own_revision` |
| **A lease or a lock could be granted stale,** to a slow reader on a crowded node. | Both check freshness and room, and then count on sending at once. The memory budget made room depend on other threads. Room that was found now lasts until it is used. | `room_that_was_found_stays_until_it_is_used_whatever_other_threads_take` |
| A repeated Campaign on a cold node blocked its shard on the disk, and failed if the old value was damaged. | It decoded `prev_kv` for one revision, which the stub has. | None |
| The lease wheel's count of items could underflow. Only builds that check for overflow would stop. | A stale item passes for live if its lease is granted again and renewed to the same deadline. | `a_stale_item_that_comes_to_life_again_is_counted_once` |

A wrong guess: that narrowing a connection's stream windows after an upload would strand a stream of renewals with a negative window. h2 sends the update itself, in the locked version.

### The identity file's lag

It follows a change of membership by up to a second, and that is left so. Raft takes its voters from the log, so an ordinary restart is unaffected. A node that loses its log and believes itself alone stops. A copy made in that second may keep its incarnation without asking anyone, with a warning. So does any copy from before the change, whenever the file is saved, and P9 lists stale copies under its limit.

### Checks that their own authors changed

| Change | As strict? |
|---|---|
| Rollbacks in place, `copy-back` beside them, and waiting for `/readyz` | Yes. Both kinds run, and readiness is now demanded too. |
| The simulator skips the bound on late expiry if a node stops meanwhile | Yes. An unexpected stop still fails the seed, and the seeds must reach the check. |
| The simulator wakes history within 20 ms while apply is backlogged | Yes. That is the real thread's interval, and no check changed. |
| A simulated watch may be told that history starts one revision after the compaction | Yes. Only after losses beyond a minority, and only if that node gave that very revision up. It takes the node's word that no peer had it. |
| Reading the term after healing the slow links; one `maintain` before a test of compaction; telling unary gateway replies by another header | Yes. |
| `writes_apply_in_the_order_of_the_calls` no longer has a renewal overtake | Not by itself. The node has no queue left to overtake, and only the front end's flood tests show that renewals pass writes. |
| The window of starts gets 1.9 s rather than 1 s to admit 500 | No. It follows a deliberate change that makes the window grow more slowly. |
| Planted bugs are searched for in 10,000 seeds, not 3,000 | **No.** It hid a blind spot: `erased-log` went uncaught for minutes, because the bytes that linger in a reset log's files counted as copies. They no longer do, seed 156 catches it, and the limit is 3,000 again. Removing every checkpoint more often was tried first, and by itself did not help. |

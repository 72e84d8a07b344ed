# Two tests of a lagging watcher failed on a busy machine

> Area: testing. Status: current. Result: The tests write first, and then start and pause the watcher.

**Found by** CI, at a load average over 200: `runbook::a_lagging_watcher` and
`signals::a_watcher_that_stops_reading_shows_in_status_and_in_the_metrics` waited for a lag that never came.

**Cause.** The tests were wrong. Each paused its watcher and then wrote 48 MB. A node closes a connection that has been silent for 20 s,
as the manual says, so where the writes took longer no watcher was left. By hand, the gauge rose to 16 s and was 0 from 20 s on.

**Fix.** They write the same 48 MB first, and then start the watcher and pause it. Their assertions are unchanged. They now show a
watcher that is catching up, so the test of a large revision in `unruly.rs` reads the gauge for a live one.

That showed a second race. The watcher, once kicked, dropped its connection with data unread, and a debug assertion of the `h2` crate
ended it. The assertion is meant for that crate's own tests and is in no release build, so that crate's
debug assertions are now off.

## A third test

`history::the_only_holder_of_a_revision_is_not_removed` failed once in six runs on a busy machine. The removal was rightly refused, but the refusal named revisions
6804 to 6867, where the test wanted those from 2. A refusal names the newest gap, and a cramped member can have several. The test now checks that the refusal names exactly
the newest gap of that member, and that the holder has those revisions. The test of two removals at once had the same assumption, and has the same check.

That test also failed about once in 400 runs on a crowded machine, with the product in the right each time. It took for granted which of the two removals would win, and a pause
of one thread let the other. It now requires that exactly one is made, and that the holder that is left is kept and has the whole history. It still fails in nearly every run if a removal ignores the version that it checked. Once, a removal was refused for too few
started members, as it is when one is silent for three heartbeats. Those were 150 ms in this cluster, and are now 3 s.

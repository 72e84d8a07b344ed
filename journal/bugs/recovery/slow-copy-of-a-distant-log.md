# A rebooted voter copied a distant log at 1 MiB for each round trip

> Area: recovery. Status: current. Result: The holder answers with a whole window, 8 MiB as for appends, and does so once it has read it.

**Found by** the review of cliffs (`cliff-8`).

**Cause.** Each request brought one read of the log. If that was not in memory, the answer was empty, and the request was repeated. The election waited meanwhile.

**Fix.** The holder answers with a whole window, 8 MiB as for appends, and does so once it has read it. No message changed, and an older asker takes such a piece.

At first a piece was eight reads of any size. With requests of 40 MiB it outgrew a frame, and nobody was elected (`0.4/fix11-1`, found by a tester's script). It now ends at the window, or after one larger entry.

**Cost.** A piece that is lost costs up to 8 MiB.

**Test.** `log_fetch::a_distant_log_is_copied_a_window_at_a_time` fails without the fix, and `entries_that_are_larger_than_a_window_…` covers the limit. The stories that need one entry for each piece now set the window as small as the message.

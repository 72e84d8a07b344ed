# A release waited behind a held progress notice

> Area: watches. Status: current. Result: A single key's reminder waits only briefly, since no change can hurry a watch that is already queued.

**Found by** reading `hub/marking.rs`.

**How it showed.** A quiet key's watch is queued for a notice after half of the retention. On a patient stream or under the long hold, that notice
waited up to 3 s. A deletion in that time found no waiting watch to mark, so it waited too, even on a calm node. The global key is quiet, and so was open to the same.

**Options.** Keeping queued watches in their groups would let any change hurry them, but adds work to each change of a busy key. Reminders are rare, so those
of single keys now take the urgent lane.

**What is left.** A key that over two watch, and that is put without a lease and then deleted within one hold, is reported when the put is.

**Test.** `TestAReleaseDoesNotWaitBehindAHeldProgressNotice`. A first version with a retention of 2 s passed without the fix. It counts revisions now.

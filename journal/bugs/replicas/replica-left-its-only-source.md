# A replica kept leaving the only source that took its writes

> Area: replicas. Status: current. Result: The replica remembers such sources.

**Found by** a tester's script, `0.4/core5-4`, which drops a replica's large packets to the followers.

**How it showed.** In 60 s the replica changed its source 38 times, with 31 s between two of its writes. Its link to the leader was sound.

**Cause.** A source that had lost the replica's writes was forgotten as soon as the next one made the replica current, which takes only small packets. Followers outrank the leader, so the replica went from one follower to the other. If it did reach the leader, a follower answered its small enquiry, and drew it back.

**Fix.** The replica remembers such sources. They are its last choice when a source fails, and it makes no move to one by choice. It sends each 16 KiB of padding every 2 s, and forgets the failure when that is answered. Earlier releases answer padding too.

**Rejected.** Shunning the source for a time, as a slow one is: each time that ran out, the replica would go back and stop serving for 2 s for each follower.

**Cost.** That padding, while the fault lasts. Finding the sound source still takes 2 s for each that is tried before it: the script's longest gap is now 4.1 s.

**Test.** `a_replica_stays_with_the_only_source_that_takes_its_writes_until_another_does`, in the consensus stories.

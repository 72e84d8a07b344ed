# A sound majority committed nothing behind its leader (0.4/raft-2)

> Area: consensus. Status: current. Result: After 3 s without a commit the leader steps down, whatever the cause, and asks a follower that is waiting for it to stand.

**Found by** fault tests on real processes.

**How it showed.** A disk hung beside one cut link, or beside a follower that needed entries from that disk. Nothing committed for the 60 s that the test waited, and within a second of killing the leader the same nodes did.

**Cause.** A leader gave way only for causes that it could name. It held its own disk against itself only if the others were committing without it, and counted a voter with a hung log as up. Followers that still heard it ignored the others' pre-votes.

**Fix.** After 3 s without a commit the leader steps down, whatever the cause, and asks a follower that is waiting for it to stand. The cooldown of 30 s does not apply, and is not begun. The wait is at least four of its own syncs, and doubles each time that it resigns with nothing committed since.

It stays if no majority is blameless. Blameless are itself if it has synced, the followers that synced early or are sent nothing, and the voters that it does not hear, if those followers hear any of them.

**Not built.**

| Option | Why not |
|---|---|
| A timer alone, scaled by the syncs so far | When every disk turns slow at once, no sync has shown that yet. It would also depose each leader in turn where three disks of five are slow |
| A transfer | It waits for the successor to get entries that the leader may be unable to read |
| Only for a follower that has the whole log | Under steady writes none may ever have it |

**Cost.** Writes stop for 3.1 to 3.3 s in the three reported cases. No message changed.

**Tests.** `standstills::every_sound_and_connected_majority_commits` takes every set of cut links with every mix of current, lagging and hung logs that leaves a sound, fully linked majority. Before, 4 of 30 cases with three voters and 608 of 4,884 with five were stuck after 10 s. Now none is. Others there show that evenly slow disks, up to 9 s a sync, cause no election, and that two leaders in a row give way. Links that are cut one way only are not enumerated.

# The second of two upgrades hung at its first node

> Area: operations. Status: current. Result: The link answers each dropped message with a report that has only this build's format, and says that the node is recovering and not serving.

**Found by** the check of upgrades (`0.4/upgrade-6`). Three voters went from 0.1.0 to 0.3.0, and the first went on to this version within seconds. It never served. [At first](steps-of-the-upgrade-guide.md) only the guide was changed.

**Cause.** Each side waited for the other. This build [drops a 0.3.0 peer's messages](../../oldest-peer.md) in format 1, so it knew no leader and reported to none. That leader leaves format 1 only once every member has reported a newer one.

**Fix.** The link answers each dropped message with a report that has only this build's format, and says that the node is recovering and not serving. The leader's own rule then decides, and the filter opens as before.

With five real voters, of which one stayed on 0.1.0, the cluster stayed in format 1, that voter took writes, a lease expired in time, and the new node waited. It served once the last voter had moved to 0.3.0.

**Cost.** A few bytes for each dropped message. A last 0.1.0 member that goes straight to this version now joins, and so cannot go back to 0.1.0.

**Test.** `TestAVoterOfThisBuildJoinsOthersThatHaveYetToLeaveFormat1`, with 0.3.0 on the recorded folders of 0.1.0. The find's script now finishes, three times of three.

# Which wrong clocks an archive survives

> Area: backup. Status: current. Result: Only clocks that are all wrong together can misplace a write.

An uploader dates what it stores by the time on which most nodes agree. It asks its endpoints, and the other members and replicas at the client URLs that they advertise. For voters that it cannot reach, as behind a load balancer, it takes what the others know of their clocks. A replica that hears no voter tells of a neighbour's. Its own clock counts only beside a sole voter. Clocks within a second of each other agree, and a write may be placed about two seconds early or late.

| Event | Result |
|---|---|
| A follower's or the uploader's clock is wrong | Every second can still be restored. While the uploader's is behind, `--keep` keeps more |
| The leader's clock is wrong at a reading, no time has a majority, or a new uploader reaches only one node of 0.4.0 | The time is *in doubt*. Writes are saved and the latest state can be restored, but `--at` refuses that span and offers the seconds around it. Meanwhile nothing is deleted, the backup's age grows, and a run without `--follow` exits with 1 |
| The leader's clock is wrong only between two readings | Every second can be restored if [most voters overrule it](../docs/commands.md#whose-clock). If the leader has heard fewer than two other voters since its start, they cannot. From format 6 on it logs each step of its clock, and the time between those readings is in doubt |
| A leader begins its term beside one other voter, and their clocks differ | The time between those readings is in doubt, unless most voters confirm its clock in that term and before the next reading |
| A sole voter's machine reboots twice between two readings, or its clock is set twice while the node is down | No reading has confirmed the clock in between, so that span is in doubt. If the uploader reads only a replica, the first restart that the archive sees counts as a reboot |
| A sole voter and the uploader disagree | The voter's clock dates the archive, and an uploader that starts warns of it. The time is in doubt if the voter's clock steps, or is behind the archive's last date |
| All the clocks that count are wrong together, as a sole voter's can be at a reading | Once the dates have run backwards, `--at` refuses every time that the wrong clock may have named. Until then, writes may be misplaced. A leap forward deletes nothing early |

`--keep` counts only time in which the node that is read has run with a steady clock. So it leaves out a leap, and the wait from a segment to that node's next start. Nodes of 0.4.0 cannot tell, and each wait then counts up to `--full-interval`.

0.4.0 dated an archive by one node's clock. A restore of such a time also reads the log of the neighbouring full backups, and refuses where the dates run backwards. It cannot see an error of less than an interval, or one that was never corrected.

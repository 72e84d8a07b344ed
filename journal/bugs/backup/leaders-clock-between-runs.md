# A leader's clock is wrong only between two readings

> Area: backup. Status: current. Result: One clock cannot show this; it needs a second at the time of the write.

Found by the check of [the fix for wrong clocks](archive-dated-by-one-clock.md): `0.4/ops3-7`. **It is not fixed.**

An idle cluster's leader was 20 s behind when a key was deleted, and right at the scheduled runs before and after. `restore --at` 15 s before the deletion lacked the key.

Dates and readings cannot show it. Take a second history, in which all clocks are right and the key is deleted 20 s earlier. An entry's only date is its leader's, so both have the same dates, and the same readings at both runs. A restore that goes by those must answer both alike, and to refuse would refuse every second between two scheduled runs.

The lease clock is in the log too, but it may stand still. It could at most show some dates to be too early, and that has not been tried.

A whole fix needs a second clock at the time of the write: peers would tell the leader their time, and it would mark a date that most of them dispute. That changes the peer messages and the log, and has not been tried. With `--follow`, the error is at most about one `--interval`.

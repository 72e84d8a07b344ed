# The audit stream could be drowned, or blamed the wrong user

> Area: security. Status: current. Result: Malformed calls and strangers' denials are recorded as what they are.

**Found by** the access check: access-4, access-13, access-16, access-22.

| Find | Cause | Fix |
|---|---|---|
| access-4: a user with no role filled the `admin` file | An alarm with an unknown action passed as a listing, went through the log, and was recorded as a change | It is refused with the other malformed requests |
| access-13: a stranger's denial was recorded under the connection's last user | The record fell back on the latest token | It has no user, as has that of a call whose token had ended |
| access-22: a deleted user's certificate was recorded as a login | Any common name was | While authentication is on, only a user's is. The calls that it makes are recorded as denials |
| access-16: a fleet's denials used up the reserve, and a quiet user's were dropped | The reserve went to each user and host, first come | Half of it is kept for users with few records on all their hosts together |

**What cannot be had.** The manual promises a bounded disk, an hour of records, and 10 records in 5 s for each user and host. For 12,000
hosts that is 21 GB an hour, so the three cannot all hold. A quiet host of a user whose other hosts flood can still lose records,
which are counted.

None of this costs anything.

**A quiet host of a flooding user (`0.4/M32`).** Beside 100 flooding hosts, none of its 15 denials was recorded, since all hosts drew on one part of the reserve. Half of that part is now for hosts that asked at most 10 times before the last tally, and only half of what it holds is given out until the next. The script now has 14 of 15. The one is lost before the flooders are known, when nothing tells them from it. A flood from over 1,024 hosts, or from hosts that each stay under the rate, still hides it, and the script now floods from 2,000 hosts, since the former one had stopped showing any loss. A flooding host now loses its ten records a little sooner. Counting what a crash loses would need a write before each call's answer, and no call may wait for the stream. Test: `an_hour_of_flood_from_many_hosts_hides_no_quiet_host_of_the_same_user`.

**Tests:** `audit::a_stranger_is_not_taken_for_a_user_and_an_unknown_alarm_is_no_change`,
`a_certificate_that_names_no_user_is_not_recorded_as_a_login`, `an_hour_of_flood_from_a_whole_fleet_hides_no_quiet_user`.

# `status` passed dead members, and called a survivor unreachable

> Area: operations. Status: current. Result: `status` tries each URL until that very member answers.

**Found by** testers' scripts (operator-1, access-14).

| How it showed | Cause | Fix | Test in `crates/tidewater/tests/processes/status.rs` |
|---|---|---|---|
| With members that share a first client URL, `status` exited with 0 while some were dead | It dialled only the first URL, and did not check who answered | `nodes::ask_one` tries each URL until that member answers, for `top`, `kick` and `locks` too. A node of another cluster does not count | `members_that_share_a_first_url_are_each_asked` |
| With passwords and no majority, the survivor was "unreachable" | The refusal of the login was printed as the node's state | It says that the node is up, and what to do | `a_survivor_that_cannot_log_in_is_not_called_unreachable` |

**Cost.** If members advertise only one shared URL, `status` exits with 1 until it is given their own addresses.

**Left.** Without a majority nobody can log in with a password, so neither the members nor a serializable read can be had that way. A node that is cut off cannot know whether a password has been changed.

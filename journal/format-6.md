# Format 6

> Area: operations. Status: current. Result: The fixes after 0.4.0 that change the log, the membership or a peer message.

Several fixes after 0.4.0 change the log, the membership or a peer message. Format 5 is released, and
[adding to a released format](format-5.md) stops its nodes, so they all wait for the cluster's move to format 6.

The means of [format 4](format-4.md) serve unchanged. A proposal names `Rules::Format6` in field 24, and the identity file takes version 6 at the move.
The version became 0.5.0 in the same change, so that `status` tells the builds apart by name too.

Tests: `a_proposal_names_no_rules_until_the_cluster_is_in_format_3` pins the bytes of every format.
`TestRollingUpgradeFromTheLastRelease` and `TestTheFormatFollowsTheLastRelease` run against a build of `bc9ab468`, beside the same two tests from 0.3.0.

A checkpoint's head has field 51, the [last campaign with an empty value](bugs/leases/lapsed-candidates-that-still-won.md). It is written in every format. No command depends on it, it is not hashed, and older builds skip it.

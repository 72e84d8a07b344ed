# Format 3

> Area: operations. Status: current. Result: How changes to apply and to files shared a cluster with format 2.

Several fixes change what apply decides or how a file is laid out. Build `76c9deb` (format 2) must be able to share a
cluster with them, and its logs must replay as they did.

- **Raising `FORMAT` alone would break running clusters.** `is_upgraded()` meant "at least the newest format", and gated
  what format 2 brought. It is now `is_past_format_1()`.
- **Reports carry the least format,** not "older or not". A node that feeds a replica of 0.1.0 would otherwise report 2.
  The leader moves to the least format that all know, so a cluster goes from 1 to 2 or straight to 3. From format 2 on, an
  upgrade that is waiting holds up no other change of members.
- **A newcomer counts as format 2** until it is admitted and reports, since it may run either build.
- **The handshake names the newest format that a node knows.** Without that, `76c9deb` would join a cluster of format 3 and
  drop every message in silence.
- **Apply never asks for the cluster's format,** which runs ahead of it. A proposal names its `Rules` (field 18), set once the
  committed format is 3. An older build stops at that field, and an entry without it keeps the old rules for good.
- **The identity file has the cluster's format as its version,** so a node can go back to `76c9deb` until the cluster has moved.
- **Founders agree on the least of their formats.**

It costs 3 bytes a proposal.

Tests: `TestRollingUpgradeFromTheLastRelease`, `TestTheFormatFollowsTheOldestBuild`,
`formats::an_upgraded_folder_is_closed_to_older_builds`, `a_proposal_names_no_rules_until_the_cluster_is_in_format_3`.

# `auth apply --prune` deleted its own caller, and `cluster plan` replaced a missing authority

> Area: security. Status: current. Result: Both refuse before they change anything.

**Found by** following the manual on five real members.

| How it showed | Fix |
|---|---|
| An administrator other than root pruned with a file that lacked it. The command deleted that user, and failed with a thousand others left | It refuses a file that would leave its caller without the root role |
| With `authorities/` moved to a safe place, the plan made a new authority. It signed new and renewed certificates that no member trusted | A missing key is an error once a member has its authority's certificate |
| Keys under `[roles.root]` were ignored, though they look like a restriction | They are refused |

**Tests:** both in `securing`.

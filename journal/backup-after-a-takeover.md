# The backup after a takeover

> Area: backup. Status: current. Result: The uploader follows the successor into the same archive.

## Problem

The uploader exited about 35 s after a takeover, since the archive belonged to the old cluster. So a cluster that had just lost most of its copies also lost its backup. The delay came from asking each lost node for the old log until the call timed out.

## Options

| Option | Outcome |
|---|---|
| Exit at once, with a better message | Not built. It is one more step on the worst day, and the service restarts in a loop meanwhile |
| Go on in a nested prefix | Not built. A restore of the usual name would give the old cluster's state, and nothing would prune the old part |
| Any later generation inherits the archive | Not built. A rehearsed or mistaken restore is a later generation too. And members that restore "the latest" one by one would get different states |
| Inherit only if this process saw the old cluster at the same endpoints | Not built. An uploader that restarts during the outage would still exit |
| A real takeover inherits it, once the old cluster's backup is silent | Chosen |

Survivors name the cluster that they left in their reply to `ReadLog`, unless the takeover is known to be a rehearsal. That also spares the wait for the lost nodes. The silence of three intervals counts from the last segment that the uploader knows of, so it has usually passed before an operator has acted.

The handover creates `successors/OLD-ID`, so of two successors only one gets the archive. An uploader that reaches a former owner retries instead of exiting, since its other endpoints may lead to the successor. A line is added to `cluster`, so that earlier builds refuse the archive.

## Limits

- A rehearsal that passes for a real takeover, and is given production's archive while its uploaders are silent, takes that archive. Production's age alert then fires.
- While both sites run and an uploader of the old one keeps writing, the new cluster's uploader only warns.

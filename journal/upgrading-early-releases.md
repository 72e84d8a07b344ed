# Upgrading from releases before 0.5.0

> Area: operations. Status: current. Result: What changed for users of 0.1.0 to 0.4.0, and how mixed clusters behaved.

## From an older build

Go through [what you may have to change](#what-you-may-have-to-change), and take a backup with the older build. Then either:

- **Upgrade twice, while the cluster serves.** Move every node to 0.3.0, as that build's copy of this page describes.
  Then move them to this version.
- **Stop every node, and start them all on this version.** The cluster moves to format 6 a few seconds after every member is up.
  From 0.1.0, clients log in again, and a member that has lost its disk must be replaced before the upgrade.

If you start this version beside nodes that are too old, it logs these two options. Put the node back on its former version, with the same folders.
Only a 0.1.0 replica that was tried beside a source of 0.3.0 may need an empty one.

| Its peer runs | The cluster's format | This version |
|---|---|---|
| 0.1.0 or 0.2.0 | Any | Refuses the peer |
| 0.3.0 | 1, because a node runs 0.1.0 or a member has been down since it did | Ignores the peer |
| 0.3.0 | 2 or 3 | Works with it |

## Until the cluster has moved to format 5

A Lock or Campaign call that began before the move can lose its place if its node is paused, and can block the name if its node crashes just before its turn.

Run a [takeover](../docs/sites.md#take-over) with this version's command, and upgrade the survivors first. It refuses those of another release.

## While some nodes run format 3

Until the cluster has left format 3, a Lock call's key is `NAME/LEASE`. Holders and waiters keep their keys and tokens across the move.
Some of the fixes to locks apply only after the move. For a key created before the move, a delayed Unlock can still release the same lease's next hold on the lock, and a waiter's key stays in the queue if its node crashes or
if a repeat of its call gives up after the move. Before the move, a Campaign call that gave up can withdraw a key that etcd's `Election`
has taken over, and a failed create-if-absent transaction writes an empty key that is named after its lease, once.

## While the cluster is in format 1 or 2

The quota and limits judge a request by its puts alone, a deleted user's leases
count against a new user of that name, and lowering a permission that an import repeated changes only one of the copies.
A Lock call that gave up can also still withdraw a key that etcd's `Mutex` has since taken over with the same lease.
A late grant can bring back a lease of a chosen id. Leases from this time are open to any user while they have no keys, and one user's can fill the sessions' reserve.

## What you may have to change

### From 0.4.0

The [changelog](../CHANGELOG.md#050) has the steps.

### From 0.3.0

The [changelog](../CHANGELOG.md#040) has all the steps. If one user takes a lease for another, even with an id of its choice, [give both write on a common key](../docs/security.md#what-each-call-needs). Leases that were granted before the move to format 5 keep their old rights.

### From 0.2.0

| If you | Then |
|---|---|
| Use the systemd unit or the manifests | They join, and never found, unless told that it is the [first start](../docs/operations.md) |
| Use a copy of `haproxy.cfg` or `nginx.conf` | Copy it again: HAProxy must use `mode tcp`, and nginx needs `http2_max_concurrent_streams`, `keepalive_requests` and a route for `tidewaterpb` |
| Pass an empty `--data-dir`, `--initial-cluster`, `--initial-cluster-state` or `--config-file`, or an empty `--replica-of` without `--initial-cluster` | Leave it out. It stops the start |
| Give `--initial-cluster-state existing` beside a configuration file | It now overrides the file. To found a cluster, give `new` in both |
| Are within 200 MiB of the default quota | Set `--quota-backend-bytes`. On a node of over 6 GiB the default is up to 181 MiB lower |
| Run voters that differ in memory or quota | Check that the data fits the smallest one's quota, which now applies on every node, until that voter has been down for 15 election timeouts. A larger quota takes effect once every voter has it |
| Have over 12 connections on a node for each MiB of its memory | Give it more memory, or add replicas |
| Import onto several members | Give each the same `--epoch` |
| Advertise one client URL for all members | Give `status` their own addresses, or it exits with 1 |
| Advertise peer URLs that differ from the member list | Run `member update` first. Such a voter now waits for a majority without it |
| Run a node with less disk than the others | Expect `status` to exit with 1 when it drops its oldest history |
| Script `member update` | Let each member answer at its new URL before you move the next |
| Count on serializable reads without a majority, with authentication on | Keep a view in the client. They are refused |
| Use `--auth-token jwt` | Log in and open the stream again when a renewal or a new watch gets "invalid auth token", as with etcd |
| Trust an intermediate authority of X.509 version 1 | Issue it again as version 3. It is now only pinned |
| Hand a lease without keys to a user who may write nothing, or after using it to one who shares no key with you | Let that user take a lease of its own |
| Limit a user's leases to just what it needs | After a restore, expect it to wait one TTL beyond the hold, while its old leases count |
| Keep a client connected past its certificate's expiry | Have it load the new certificate when it dials again. Its connection is closed. Replace the Java recipes with the [Java client](../docs/java.md) before you upgrade the nodes |
| Read the last key created before an old revision, as a lock's waiter does | Expect "compacted" in place of an empty answer, for ten minutes after an import or a restore's hold. A range is spared if neither its oldest key nor its oldest since the jump has a lease |
| Call Unlock as a user who may only write | Let the user read under the lock's name too |
| Run `user passwd` for a user without a password | Add another user. It had no effect, and is now refused |
| Put several candidates' keys in one transaction | Put each by itself. The Lock and Campaign calls refuse a tie |
| Match `Unavailable` from the Rust client's or the Go module's release, close or register | Match the unknown outcome too |
| Use the Java or Python recipes | Replace them with the [Java](../docs/java.md) or [Python](../docs/python.md) client, **before the servers are upgraded if they log in**. Let a session read its own keys. `lead` now fails behind a key that has no lease |
| Use Go's `Join` | Let it read its own keys, and keep keys and elections out from under another election's name |
| Run `lock` without a terminal, and signal the caller's process group | Signal `tidewater`. The job has a group of its own |

### From 0.1.0

All of the above, and these.

#### Nodes

| If you | Then |
|---|---|
| Use the default quota | Check `etcd_server_quota_backend_bytes` on the first node: it follows memory, and sessions may pass it by a sixteenth. `--quota-backend-bytes 8589934592` keeps the old one |
| Restart nodes on a failed gRPC probe | Use `/livez`. A node greets no gRPC client until it can serve, and answers other HTTP requests with 503 while it loads |
| Stop a node with SIGHUP | Use SIGTERM. SIGHUP reopens the logs |
| Set `--max-concurrent-streams` | Raise it by a third. Watches and lock waits may take only three quarters |
| Count on a misspelt key in a configuration file to stop the node | Read the log: it gets a notice, unless it is in a TLS section or resembles a vital setting |
| Run replicas that list the voters | Let them reach each other's peer URLs, or they all stay on the followers |
| Graph `grpc_server_handling_seconds` | It leaves out Lock and Campaign |
| Have little disk to spare | Allow for the [audit stream](../docs/security.md#audit), or give `--audit-output none` |

#### Security

| If you | Then |
|---|---|
| Run peers without certificates on several machines or as several users, or a plain client URL beside mutual TLS | [Use certificates](../docs/security.md#give-a-running-cluster-peer-certificates), or give `--allow-unauthenticated` |
| Restrict peers' names, or trust a certificate that is expired or is no CA | Allow the names that dialled peers show too, and renew the authority |
| Name a user by certificate on the JSON gateway | Log in with a password, or use gRPC |
| Keep tokens | Log in again after the upgrade. A `simple` token lives while it is used, and a `jwt` ends at its TTL |
| Have let a backup or an imported snapshot get out | Run `tidewater rotate-secret` after the upgrade |

#### Procedures

| If you | Then |
|---|---|
| Found, restore or import a cluster | Start every member in `--initial-cluster`: it forms only when all are there |
| Run two voters | Add a third. One of two cannot rejoin from an empty disk |
| Script changes of members | Wait for `tidewater status` to exit with 0. Promotion and removal are refused while history would be lost |
| Recover from a lost majority | Restore the survivor with the highest term, then index, and not the highest revision |

#### Programs

| If you | Then |
|---|---|
| Give Go clients a short `DialTimeout` | Use 5 s or none. A busy node holds its greeting. [Overload](../docs/overload.md) has the other settings |
| Watch from Go or Java | Skip responses without events: a quiet watch gets a progress notice after half the retention |
| Store revisions or tokens in 32 bits | Use 64. An import [goes on from a large revision](../docs/backup.md#restore). The revision that `import` or `restore` prints is a lower bound |
| Read replies slowly, or need `Content-Length` | A client that leaves over 16 KiB unread is disconnected after 10 minutes, or 4 s if memory is short. Long JSON replies are chunked |
| Handle a reply that is too large | Expect OutOfRange (HTTP 400), not ResourceExhausted (429) |
| Count on a cut-off node to refuse serializable reads | It answers them, as etcd does. Require a leader (`WithRequireLeader`) to be refused |
| Keep keys without a lease under a lock's name | Move them. They make a waiter fail |
| Use the Rust client | Match `Error::Replaced` and `Error::PlainKey`. Start a large fleet with `join`: a view made by itself reads every third of its `with_stale_after` |

#### Scripts

| If you | Then |
|---|---|
| Parse `tidewater status` | Expect a row for each replica, with `replica of` its source as the role, a VERSION column, and exit code 1 when the quota is full |
| Start a daemon under `lock`, or count on it to fail when the cluster is down | The lock is held until the daemon ends. `lock`, `elect`, `register` and the watching commands wait unless given `--wait` |
| Parse `discover --watch`, `elect --observe` or `register` | Expect the lines `stale`, `current` and `replaced` |

## Other differences

- Until the cluster has moved to format 6, folders that are put back after a copy may need `vouch --despite-later-run`.
- A lease that was granted before format 6 treats root as sharing a key with every writer, but only those who may use a later lease can revoke it.
- Continuous backup and shared names need 0.4.0 on every node. A node of 0.4.0 deals out partitions beside a waiting lock.
- A restore knows no old members if 0.4.0 or earlier made the backup. Four or six voters need one more after a reboot while any runs a release before 0.4.0.
- A replica that last served on 0.1.0 needs `backup --from-data-dir --accept-loss`.
- The Go resolver of 0.3.0 cannot tell a drain from a lost session. Rebuild such programs before you drain most of a service.
- A restored file whose revisions have 16 digits goes on from the time in microseconds.

| Changes | Time | Cause |
|---|---|---|
| Imported from etcd, or applied by 0.1.0 | Unknown | Unknown, unless the node has replayed them from its log since |
| Before a restore | Not listed: a backup holds no history. It starts when the restored cluster does | |
| Logged while a 0.1.0 node led | Unknown | Known |
| Before a snapshot that a 0.1.0 node sent | Unknown on the receiver | Unknown on the receiver |
| Before the newest 2 MiB of times, or of causes | Unknown | Unknown |

Times take 2 to 4 bytes for each second in which a key changed, so that bound is at least six days. Causes take about 2 bytes whenever a deletion's cause differs from that of the one before, so it holds a million changes of cause. Both are in memory and in each checkpoint. The newest 256 KiB of times outlive compaction, to date a lock that has long been held.

A release before 0.4.0 leaves the note in place, erases the log's run number, and records no peer's run. Three rules make that safe in a mixed cluster:

- A peer that gets a survey without a run records that member's last run as ended.
- A node whose log has no run number does not take a higher number as a sign of a rollback, until it has caught up.
- Until the cluster reaches format 4, a restart note counts only as much as an operator's vouching: the node needs just a majority, but keeps a floor.

## Early releases and their formats

| Version | Commit | Format | `tidewater status` shows | A rolling upgrade to 0.6.0 goes through |
|---|---|---|---|---|
| 0.1.0 | `76b6cf1` | 1 | `-` | 0.3.0 and 0.5.0 |
| 0.2.0 | `76c9deb` | 2 | `0.2.0-dev (format 2)` | 0.3.0 and 0.5.0 |
| 0.3.0 | `d0e4c37` | 3 | `0.2.0-dev (format 3)` | 0.5.0 |
| An early 0.4.0 | `b4e3e54a` | 4 | `0.4.0 (format 4)` | 0.5.0 |
| 0.4.0 | `bc9ab468` | 5 | `0.4.0 (format 5)` | 0.5.0 |

After an upgrade from 0.1.0 with every node stopped, clients log in again. A member that has lost its disk must be replaced first.

## What early releases leave behind

| Problem | What to do | Id |
|---|---|---|
| The successor of a takeover by 0.4.0 does not stop lost members whose certificates are revoked or expired, or that lack peer TLS. Both clusters then serve | Make sure that they cannot start before you revoke certificates or turn peer TLS on | **0.4/fix19-1** |
| Voters of 0.4.0 hang up on a certificate that lacks the caller's address, so a takeover takes them for dead | Make sure that they are stopped | 0.4/takeover-5 |
| A trial that 0.4.0 restored stops the whole cluster, if it starts at an address that a member was given while it was down | Move such trials' folders away. Start the voters with `--ignore-successor` | **0.4/raft3-2** |
| After a restore or import by an earlier release, revisions have 16 digits. Lua clients round them, and get up to 100 changes twice | Send a watch's start as a string | **0.4/J11** |
| A node that moved to `--wal-dir` under 0.1.0 or 0.2.0, and has written no checkpoint since, loses later writes if it starts without the flag | Delete the old `log/` after a move | |

# A secured cluster from a plan and a file

> Area: security. Status: current. Result: `cluster plan` and `auth apply` replace 22 commands, and both can be repeated.

**Problem.** Five secured members took 32 commands: 14 for certificates, 10 starts and 8 for users. `user add` and `role add` fail when repeated, so scripts were awkward.

- **The plan writes only the files that are missing,** each whole. So one rule covers an interrupted run, a new user and a renewal, and no key is ever replaced. Another list of hosts is refused, since the settings that are there would be stale.
- **Peers and clients have separate authorities,** so no client's certificate opens the peer port. A member's certificate for the client port cannot be shown as a client's, so its name is no user.
- **`auth apply` is a client of etcd's own calls.** It needs no new log command, and works on etcd too. The price is that it is not atomic. So it gives rights before it withdraws any, switches authentication on last, and reads the rules again after a step whose outcome is unknown.
- **Passwords are set only when a user is added.** The server does not say whether one has changed, and setting it again would end the user's tokens at each run.

Tried on a busy machine, once each: five members on loopback; three in network namespaces, by IPv6 address and by names for either family; a fourth added later; etcdctl; etcd as the server; renewal while running. A thousand users with a role each took about 20 s to add, and 1.3 s to check again. With the leader killed in a run of 800 steps, the command finished.

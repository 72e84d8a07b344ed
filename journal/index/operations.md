# Commands, deployment and releases: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Following the guides as a new user](../following-the-guides.md) | Runs the manual's examples from a fresh clone | current |
| [Format 3](../format-3.md) | How changes to apply and to files shared a cluster with format 2 | current |
| [Format 4](../format-4.md) | How changes to apply and to members' records shared a cluster with format 3 | current |
| [Format 5](../format-5.md) | Claims and private leases get a format of their own | current |
| [Format 6](../format-6.md) | The fixes after 0.4.0 that change the log, the membership or a peer message | current |
| [Format 7, and one former release as a peer](../format-7.md) | Only 0.5.0 shares a cluster with this build, but what is logged or stored still goes by the cluster's format | current |
| [Headroom: how many times its fleet a cluster holds](../headroom.md) | `profile` and `drill --find-limit` came within 14% of etcd's real Go clients in seven runs on small clusters, and up to 48% over the Go module's, which misses the aim of a quarter | current |
| [Import cycles](../import-cycles.md) | Moving shared items below their users left 6 of 22 cycles between source files | current |
| [The time to install](../install-time.md) | `--profile quick` installs in 41% of the time, and misses the aim of a third. Every quicker build is a slower store, so `release` stays | current |
| [Starting from kubeadm's manifest](../kubeadm.md) | An image and one variable that lapses start a control plane's store | current |
| [A log that nobody reads](../logging.md) | A thread of its own writes log lines, and drops those that nobody reads | current |
| [Naming clients](../naming-clients.md) | `top`, `kick` and `locks` ask every node, and cost the leader nothing | current |
| [Rolling upgrades start from d0e4c37](../oldest-peer.md) | Older peers are refused at the handshake, and every format's files still open | current |
| [Pushes: configuration that is changed whole, signed and undone](../pushes.md) | One log command makes a push and its record, so the author and the old values are the server's word | current |
| [A static binary: glibc or musl](../static-binary.md) | The release links glibc statically, not musl | current |
| [Upgrading from releases before 0.5.0](../upgrading-early-releases.md) | What changed for users of 0.1.0 to 0.4.0, and how mixed clusters behaved | current |

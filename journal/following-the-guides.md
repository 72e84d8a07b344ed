# Following the guides as a new user

> Area: operations. Status: current. Result: Runs the manual's examples from a fresh clone.

The examples of the README and of the operations, commands, security and configuration pages were run from a fresh clone, with a network namespace for each host and etcd 3.7 as the source of the import. So were the three installs and the client crate's examples.

| What tripped | Remedy |
|---|---|
| `status` and `backup` as printed reached nobody, since the guide's members do not listen on loopback | The guide sets the endpoints |
| `status` exited with 0 while a member had never started, though the guide takes 0 as leave to restart the next node | It exits with 1 |
| After a restore, `lock` said "there is no connection available", the text that makes etcd's Go client retry | The commands explain a refusal; the wire is unchanged |
| The completions' folder did not exist, and they offered every ignored etcd flag | Both fixed |

## The unit under a real systemd

A test with a stand-in for the notification socket said nothing about the unit's own options. So the release archive was installed, as the operations guide says, in a Debian 12 guest (systemd 252, QEMU with software emulation, loopback only). The unit ran one member of five with mutual TLS, and the other four ran beside it. This was done by hand; CI does not repeat it.

| Check | Result |
|---|---|
| `systemd-analyze verify` | Clean |
| Readiness | `activating` while alone, `active` once a majority was up |
| Sandbox and limits | Founds, serves and recovers its folder under them; 1,048,576 descriptors, OOM score −500, thread priorities set |
| SIGKILL, SIGABRT | Restarted, with its data |
| SIGHUP, SIGTERM from outside systemd | **Stayed down**; restarted after the change below |
| `systemctl restart`, `stop` | 2.9 s until caught up; 0.3 s and exit code 0 |
| A folder from `import` or `restore` | Served |
| The guide as it stood | **Failed twice**: the user `tidewater` could read neither the keys nor etcdctl's snapshot, which are written with mode 0600. The guide now installs the keys for its group, and imports as root. |

### When to restart

systemd counts SIGHUP and SIGTERM as clean exits, so `Restart=on-failure` let one stray signal take a member out for good. `Restart=always` costs nothing, since `systemctl stop` still stops it. Under either, a removed member starts and fails again every few seconds until its unit is disabled, as the guide says.

# Commands, deployment and releases: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Commands that gave a pipeline the wrong thing](commands-in-pipelines.md) | `-`, pipes and devices get the bytes as they come | current |
| [Commands quit at a limit, waited for a body, or passed a mistyped name](commands-quit-or-passed-a-mistake.md) | Commands retry at a limit | current |
| [Nodes that could not work passed for healthy](faults-that-nothing-reported.md) | A node whose writes get nowhere is told so by its upstream | current |
| [`status` failed for good on kubeadm's first member](found-before-never-lapsed-in-status.md) | The warning of a second founding ends at the time of `--found-before` | current |
| [Without two kernel modules, a local cluster did not form and did not say why](kernel-without-socket-diagnostics.md) | A failed greeting names `inet_diag` and `tcp_diag` if the kernel lacks them | current |
| [A registration that nobody finds, and a leader that is no session](names-that-mislead.md) | `register` warns, and a key without a lease is no leader | current |
| [The shipped pod could not be reached over IPv6](pod-unreachable-over-ipv6.md) | `0.0.0.0` is dual-stack unless `--allow-unauthenticated` is given | current |
| [A position file was resumed on another cluster](position-of-another-cluster.md) | The file names its cluster | current |
| [Processes that outlived their lock or their revision](processes-that-outlived-their-turn.md) | The command runs under the supervisor that `lock` uses | current |
| [The nginx file missed a service, and the HAProxy file lengthened an outage (clients-61, clients-64)](proxy-files-missed-a-service.md) | nginx routes the service, and HAProxy checks a dead node ten times a second | current |
| [A push could be too large to undo](push-too-large-to-undo.md) | Old values have the same limit as new ones, and a record's bytes are claimed from the disk | current |
| [Two recipes that other tools read differently](recipes-that-other-tools-read-differently.md) | The shipped authorities have a key usage, and the image names its data folder's owner | current |
| [A rollout deleted a third pod of five](rollout-ended-the-majority.md) | Kubernetes' rolling update is off, and a script evicts one pod at a time | current |
| [`--find-limit` misjudged the cluster that it was given](search-misjudged-its-cluster.md) | it asks every node for other users, waits for nodes that are down, and counts what its puts add | current |
| [The second of two upgrades hung at its first node](second-upgrade-hung.md) | The link answers each dropped message with a report that has only this build's format, and says that the node is recovering and not serving | current |
| [`status` passed dead members, and called a survivor unreachable](status-passed-dead-members.md) | `status` tries each URL until that very member answers | current |
| [Five steps of the manual failed](steps-of-the-upgrade-guide.md) | Each step was mended, in the code or in the manual | current |
| [Two small faults in the commands are open (clients-70, clients-71)](two-small-faults-in-commands.md) | Open when written: odd ids merge, and one exit code is wrong | current |

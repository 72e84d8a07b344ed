# Starting from kubeadm's manifest

> Area: operations. Status: current. Result: An image and one variable that lapses start a control plane's store.

## The problem

kubeadm runs `etcd` with no subcommand, as root, and its first member has no `--initial-cluster-state`. That manifest looks the same at a first start and after a lost disk, so it cannot show the intent to found.

| Option | Why not |
|---|---|
| Found whenever the program is called `etcd` | A lost or unmounted disk gives an empty cluster, whose controllers then remove every pod |
| `initial-cluster-state: new` in `extraArgs` | kubeadm keeps it for good, and gives it to joining members too |
| `tidewater init` first | kubeadm wants an empty folder, and the host has no such program |
| **`ETCD_FOUND_BEFORE` in `extraEnvs`** | Chosen. It lapses, `existing` overrides it, and etcd ignores it. It counts only in the 24 hours before, so neither a far date nor a reset clock makes it lasting |

## Result

`tests/kubernetes/run controlplane 1000 2000 2`, with Kubernetes 1.34.3 on three shared cores. The first member founded, and two joined as learners. With the leader killed twice, the slowest writes took 174 and 42 ms, and no API server logged `no leader`. After a power cut the store was ready in 0.8 s and both API servers listed pods in 3.5 s. Two of three waited, as documented. etcd 3.7 on the same manifests took 7.1 and 7.0 s, then 15.7 and 18.9 s, and came back with two. No image was built, and no kubelet ran.

## Watches during an election

A dead leader's watches reopen on the others within milliseconds, before those have elected the next, and were told `no leader`. A node that still serves now accepts such a stream. It ends it with `no leader` if it stops serving. Single calls that require a leader still fail at once.

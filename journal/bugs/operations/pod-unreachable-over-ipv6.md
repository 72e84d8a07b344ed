# The shipped pod could not be reached over IPv6

> Area: operations. Status: current. Result: `0.0.0.0` is dual-stack unless `--allow-unauthenticated` is given.

**Found by** dialling the manifest's three ports at an IPv6 address, as a kubelet would (public-7). All three refused.

**Cause.** Go binds `0.0.0.0` as a dual-stack socket, so every chart for etcd uses it. Here it was IPv4 only, and the docs promised that
nothing would pass an IPv4 firewall.

| Option | Verdict |
|---|---|
| Only change the manifest to `[::]` | Leaves every other chart broken, and fails on a kernel without IPv6 |
| Always dual-stack, as in etcd | An upgrade would silently open a store without authentication to IPv6 |
| Dual-stack unless `--allow-unauthenticated` is given | Chosen. Without that flag the client and peer ports guard themselves. Only health and metrics become newly readable |

Comparing with Go showed two more differences, both fixed: `[::]` followed `net.ipv6.bindv6only`, and failed on a kernel without IPv6.
That last fallback has not been run on such a kernel.

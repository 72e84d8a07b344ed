# One client machine with a bad link tripled everybody's leases

> Area: leases. Status: current. Result: Lost packets count as strain only if they are those of several hosts, or no other host renews on the shard.

**Found by** 90 of etcd's Go clients, each with its own address, on three calm nodes. One more host had 30 clients that watched a busy key, and lost 30% of its packets.
Every node lengthened leases, and the healthy clients were told 24 s in place of 8 in 47 of 803 answers. Six lossy clients did not do that, nor did 30 that read slowly.

**Cause.** A shard counted lossy connections, and one machine can have a sixth of those.

**Fix.** The lossy connections must also have changed host three times lately. That is waived if all renewals of the last minute came from one address, as behind a NAT.

**Cost.** The bad host's own leases are not lengthened either, so its sessions are no safer than in 0.5.0. Two bad hosts with a sixth of the connections are still a strain.

**Test.** `strain::tests::one_lossy_host_lengthens_only_if_no_other_renews`.

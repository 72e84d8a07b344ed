# A voter of three took itself for the only one (members-11, K5)

> Area: recovery. Status: current. Result: The log's thread saves a new membership before its next sync, so no write is acknowledged from a node whose file is behind what it knows.

**Found by** the simulator, which then left the case out (K5), and a test of membership on real processes (members-11).

**How it showed.** A node was killed just after two promotions, and its log was lost. Each start then said that no peer could repair it and advised a restore, while the other two served.

**Cause.** Only the auditor saved the identity file, twice a second and after calls that can block. And a node whose file said that it was alone asked nobody.

**Fix.** The log's thread saves a new membership before its next sync, so no write is acknowledged from a node whose file is behind what it knows. A change that committed without its knowing is covered by [asking at the start](own-majority.md): its learners or diallers give it the newer list. If none of them runs, the message now says to start them first. The simulator no longer spares such a node.

**Cost.** One small synced file in the path of the first write after a change of members.

**Tests.** `node::a_change_of_members_is_in_the_identity_file_before_the_next_write_is_in_the_log` and `node::one_voter_or_two_listen_first_and_learn_that_the_cluster_has_grown`.

# Voters with certificates replicated in the clear

> Area: security. Status: current. Result: A node with peer certificates dials every peer by TLS. Security has the steps for the switch.

**Found by** the check of upgrades (`0.4/upgrade-2`, `0.4/upgrade-3`).

**How it showed.** Two voters of a plain cluster were given mutual TLS. They went on dialling the third without it, and sent it every write.
When all three were given certificates at once, none served.

**Cause.** A dial followed the scheme in the saved membership, which only a majority can change.

**Fix.** A node with peer certificates dials every peer by TLS. [Security](../../../docs/security.md#give-a-running-cluster-peer-certificates) has the steps for the switch.

**Cost.** The switch needs a full stop. It could be made node by node only through this hole.

**Test.** `a_plain_cluster_moves_to_certificates_and_leaves_out_a_member_that_has_none`. The script of `0.4/upgrade-3` starts from 0.1.0, and has not been run.

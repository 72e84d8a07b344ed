# An old site served for good once its certificates were revoked

**Found by** a tester's script on real processes (`0.4/tools7-1`).

**How it showed.** After a takeover or a restore, the lost members' certificates were revoked, as the known issues advise. The old majority returned with its link up, and both clusters granted one lock.

**Cause.** The successor's call verified the callee as any peer, and took a failed handshake for a dark machine.

**Fix.** If a handshake fails, the call is repeated without verifying the callee, and then without TLS if the lost URL is a plain one. That also covers expired certificates, names that are no longer allowed, and a successor that has since been given certificates. Such a callee is not believed when it says that the takeover was a rehearsal, since that would end the calls.

Skipping only the revocation list was weighed. It leaves those other cases.

**Cost.** Whoever listens at a lost member's address can read the notice: cluster ids, peer URLs, and the founder's name and place in the log. It has no key or value, and stops nobody without a peer certificate. A listener that fails the handshake gets up to three for each call.

**Left.** A lost member that rejects the successor's certificate sees what it would see of any stranger, and must not stop for one. That is two sites that cannot talk. The successor now logs it once a minute.

**Tests.** `a_successor_stops_old_members_whose_certificates_it_rejects` and `a_successor_with_certificates_stops_old_members_that_have_none` fail without the fix. Also `only_a_trusted_node_can_show_that_a_takeover_was_a_rehearsal`.

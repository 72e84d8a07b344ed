# An old site served for good once its certificates were revoked

> Area: backup. Status: current. Result: If a handshake fails, the call is repeated without verifying the callee, and then without TLS if the lost URL is a plain one.

**Found by** a tester's script on real processes (`0.4/tools7-1`).

**How it showed.** After a takeover or a restore, the lost members' certificates were revoked, as the known issues advise. The old majority returned with its link up, and both clusters granted one lock.

**Cause.** The successor's call verified the callee as any peer, and took a failed handshake for a dark machine.

**Fix.** If a handshake fails, the call is repeated without verifying the callee, and then without TLS if the lost URL is a plain one. That also covers expired certificates, names that are no longer allowed, and a successor that has since been given certificates. Such a callee is not believed when it says that the takeover was a rehearsal, since that would end the calls.

Skipping only the revocation list was weighed. It leaves those other cases.

**Cost.** Whoever listens at a lost member's address can read the notice: cluster ids, peer URLs, and the founder's name and place in the log. It has no key or value, and stops nobody without a peer certificate. A listener that fails the handshake gets up to three for each call.

**Left.** A lost member that rejects the successor's certificate sees what it would see of any stranger, and must not stop for one. That is two sites that cannot talk. The successor now logs it once a minute.

**Tests.** `a_successor_stops_old_members_whose_certificates_it_rejects` and `a_successor_with_certificates_stops_old_members_that_have_none` fail without the fix. Also `only_a_trusted_node_can_show_that_a_takeover_was_a_rehearsal`.

## A tester's check of that fix

**A clone stopped production (`0.4/fix16-2`),** which the fix had brought about. A takeover with only `--lost-members-stopped` is taken for a rehearsal if an old member says that the founder's original runs. A clone that did not trust production did not believe that, and kept calling until the original restarted. Now only a takeover or restore with `--no-rehearsal` calls nodes that it does not trust. The other has the operator's word that they cannot start, and logs a failed handshake. The unit test is `a_takeover_may_be_a_rehearsal_unless_it_is_declared_real`; only the find's script shows the whole case.

**A takeover ran beside a serving majority (`0.4/fix16-1`),** as it did in 0.4.0. A node that refused a certificate for not naming the caller's address just hung up, which passed for silence. It now sends its reason, so the command refuses, and a successor logs it. A lost member of 0.4.0 still hangs up. `no_takeover_runs_beside_a_voter_that_refuses_the_callers_address` is the test.

Two remainders have files of their own: [a silent name server](silent-name-server-passed-for-a-dead-voter.md), and [a takeover that 0.4.0 made](older-successor-spares-untrusted-members.md).

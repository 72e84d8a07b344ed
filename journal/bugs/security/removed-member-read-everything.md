# A removed member's certificate attached a replica, and read everything

> Area: security. Status: current. Result: From format 6 on, each member logs the SHA-256 of the certificate that it dials with.

**Found by** reading the journal (K38), and shown by the check of access.

**Cause.** A replica is in no list, so its certificate is its whole claim, and nothing tied a certificate to a member.

**Fix.** From format 6 on, each member logs the SHA-256 of the certificate that it dials with. A replica does so only if it shares a member's. A certificate that only former members have shown is refused on every lane that carries data, at the handshake and on open links. The control lane stays open, since that is how a member that was away learns of its removal. Calls are judged [one by one](../backup/bar-kept-a-successor-out.md).

It needs no new command. A new certificate passes, and so does the old one once a member has joined with it. To let that member join, a member that has shown no certificate lifts the bar on those that name its host, and on those that never named their member's. The record says which, since a certificate that is only for dialling need not. Without that, such a machine could not be added again (`0.4/fix12-7`, from the check of this change; `a_member_joins_again_with_a_certificate_that_is_only_for_dialling`). At first it lifted every bar, so one learner that never started left the cluster open. No node bars its own, or a cluster that was restarted with a barred one could never commit the record that lifts the bar.

| Option | Outcome |
|---|---|
| Bar certificates that name the removed member's host | An address that is used again needs a date or a command, and certificates without addresses escape |
| Each node remembers whom it has seen | A new node or replica would know nothing |
| Copy the records to the peer port once a second | The script got in within that second. Apply now copies them |
| **Log digests** | Chosen |

**Cost.** To make a removed member's machine a replica, issue it a new certificate. So must a replica that shared only that member's, and has not run in format 6, and a new member whose certificate for dialling names a removed one's host and not its own. The state keeps the last 1,024 records.

**Left.** While a member at a host that the certificate names has yet to catch up, the holder is just what that member would be, and must be let in. A restore knows of no removal after its backup, and the members that a restore or takeover leaves behind are not barred. A certificate that others share, or that of a member removed before format 6, cannot be told from a rightful one. The control lane can still be used to disturb elections, and a call to announce a successor. Revocation ends all of these. The script now adds a learner at the same host, which never starts.

**Tests.** `a_removed_members_certificate_gets_no_data_until_it_is_a_members_again`, `a_member_that_is_added_at_another_host_lifts_no_bar`, `only_what_nobody_present_has_shown_is_barred`.

**A barred replica waited without a word (`0.4/tools6-11`,** from the check of the operator's tools**).** Only the control lane logged a refusal, and that lane stays open. The others now log this one. The test is `a_replica_with_a_barred_certificate_logs_why_it_gets_no_data`.

**A restore or a takeover forgot the bar (K38).** The successor's first state began without records. It now inherits those of the certificates that were barred, and no others: with all of them, a machine that was only left behind could not follow the successor as a replica. They are kept under an id that no member has, since a restore derives ids from peer URLs, and a founder with the removed member's id would seem to have shown its certificate. A founder has shown none at first, so it lifts the bar as any new member does, and a restore on the removed member's machine still works. The cost above now holds for a successor's members too. The test is `a_successor_inherits_the_bar_and_adds_nobody_to_it`.

**A new member lifted the bar for everyone (K38).** While a member at the certificate's host had yet to catch up, a replica could attach with it. So it could after a restore, until the last founder had started. The bar is now lifted only on a connection whose greeting names that member. A greeting proves nothing, so the holder can still pose as the member. That cannot be closed here, since it has all that the real one has. It would take a secret that `member add` hands out, or a new certificate for each new member. `a_member_that_is_added_at_the_same_host_lifts_the_bar_for_no_replica` replaces the script.

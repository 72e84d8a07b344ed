# The bar on a removed member's certificate kept a successor out

> Area: backup. Status: current. Result: The lane opens, and the answering end judges each call.

**Found by** the check of recent changes: 0.4/fix9-1, 0.4/fix9-5 and 0.4/fix9-6. No release had them.

**How it showed.** A restore on a removed member's machine could not stop the old cluster, and both granted the same lock (fix9-1). A removed member on an empty or copied folder waited instead of exiting (fix9-5). 0.4.0 called a sound backup of a cluster with peer TLS damaged (fix9-6).

**Cause.** [The bar](../security/removed-member-read-everything.md) closed the whole lane for calls, which also carries descriptions and a successor's notice. And the state's hash covered the records of certificates, which 0.4.0 skips.

**Fix.** The lane opens, and the answering end judges each call. A barred certificate gets a description and may announce a successor. Everything else is declined, so a new kind of call is barred by default. The records are saved but not hashed. Leaving them out of backups would instead give a backup another hash than its node's at the same entry.

**Cost.** Whoever has a barred certificate can read the membership, and stop the cluster with a false notice, until it is revoked. Nodes that differed only in these records would raise no alarm.

**Tests.** `a_restore_with_a_removed_members_certificate_stops_the_old_cluster`, `a_removed_member_is_refused_on_an_empty_folder_instead_of_waiting`, `a_removed_members_certificate_gets_a_description_but_no_snapshot`, `the_hash_is_that_of_a_release_which_skips_the_records`. A barred replica now starts and stays empty, so `a_removed_members_certificate_gets_no_data_until_it_is_a_members_again` looks for the key instead of a start that hangs.

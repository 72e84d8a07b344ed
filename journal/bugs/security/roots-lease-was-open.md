# Any writer could end root's lease while it had no keys

> Area: security. Status: current. Result: For a lease that is granted in format 6, only the keys that the user's roles name count as shared.

**Found by** reading the manual's caveats and the journal (`0.4/M28`, `0.4/J13`), and shown by a script over the JSON gateway.

**Cause.** A lease without keys is open to whoever shares a writable key with its user, and root shares one with everybody. Deleting a user dropped the guard of its leases altogether.

**Fix.** For a lease that is granted in format 6, only the keys that the user's roles name count as shared. A deleted user's leases remember its roles. Closing them to all but root was rejected: a fleet that moves to a new user with the same role would lose its sessions.

That first missed a root role with permissions of its own, which a later script showed (`0.4/fix6-4`). The role is now left out by name.

**Cost.** Root can no longer take an empty lease for another user, unless it has a role in common with that user's keys.

**What has no fix.** A lease that was granted with authentication off has no user. Its client must be able to renew it as whichever user it then logs in as, and nothing tells that user from another.

**Leases of earlier formats (`0.4/fix6-4`).** Programs of those releases may have handed root's lease to another user, so closing it at the upgrade would end live sessions. It can still be renewed and given keys. But from format 6 on it is revoked only by those who may use a new one, with keys or without, since any writer could first give it a key of its own. A user who was handed such a lease is refused when it closes its session, and the lease expires instead.

**0.4.0 called the backup damaged (`0.4/tools6-8`,** from the check of the operator's tools**).** The state's hash covered a lease's two new fields, which that release skips. It now leaves them out, so a comparison of nodes would not see a difference in those alone.

**Tests.** `roots_lease_and_a_deleted_users_are_closed_to_other_writers`, `roots_lease_of_an_earlier_format_can_be_used_by_other_writers_but_not_ended` and `a_users_lease_leaves_the_hash_that_format_5_gives_it`.

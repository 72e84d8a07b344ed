# Any writer could end root's lease while it had no keys

**Found by** reading the manual's caveats and the journal (`0.4/M28`, `0.4/J13`), and shown by a script over the JSON gateway.

**Cause.** A lease without keys is open to whoever shares a writable key with its user, and root shares one with everybody. Deleting a user dropped the guard of its leases altogether.

**Fix.** For a lease that is granted in format 6, only the keys that the user's roles name count as shared. A deleted user's leases remember its roles. Closing them to all but root was rejected: a fleet that moves to a new user with the same role would lose its sessions.

That first missed a root role with permissions of its own, which a later script showed (`0.4/fix6-4`). The role is now left out by name.

**Cost.** Root can no longer take an empty lease for another user, unless it has a role in common with that user's keys.

**What has no fix.** A lease that was granted with authentication off has no user. Its client must be able to renew it as whichever user it then logs in as, and nothing tells that user from another.

**Left.** Leases of earlier formats keep their rights, because programs of those releases may have handed them over (`0.4/fix6-4`).

**Test.** `roots_lease_and_a_deleted_users_are_closed_to_other_writers`.

# One user could end or keep out another's sessions

> Area: security. Status: current. Result: From format 3 on, with authentication on, it notes each lease's user.

**Found by** reading the journal (K39), and shown by the check of access.

**How it showed.** A user with no role revoked another's lease that had no key. On a full quota, one user's short leases filled the
sessions' reserve, and no other user's instance could start.

**Cause.** A lease was guarded only by its keys, and the reserve was first come, first served. The state did not know whose a lease was.

**Fix.** From format 3 on, with authentication on, it notes each lease's user.

- A lease without keys is for that user, root, and whoever could have a key on it. At first that is anyone who may write some key,
  since programs take a lease as one user and hand it to another. Once its user has put a key under it, it takes a key that both may
  write. An id that the client chose may be agreed between users, and stays open.
- Each lease is charged what it adds beyond the quota. Past the reserve, a user may go on into a second one until it has taken as
  much as is left. So one user still gets the whole first reserve and no more, the next gets half as much, and so on.

**Cost.** About 100 bytes a lease, and the user's name in each checkpoint. With several users, live data can pass the quota by
nearly an eighth. Two ways to hand over a lease without keys are now denied: to a user who can never put a key under it, and, after
using it, to a user who shares no key with its own.

**A lease that has never had a key (K39).** Any writer could still end it, and any user could if its id was chosen. Guarding only
revocation would not do, since a stranger could attach a key first, which is just what the receiver of a lease does. So 0.4.0 gives up
that hand-over, and applies the rule for used leases from the grant on. Folders of format 4 already existed, so the rule has its own mark
in the log, `Rules::Format5`. It changes only what a grant notes, and older leases keep their rights.

**What is left.** Root shares a key with every writer, so its lease without keys is open to them. A lease that was granted while
authentication was off, or whose user has been deleted, has no user to guard it. A filler that shares its user with the fleet, or runs with
authentication off, looks like the fleet.

**Against the promise.** The manual promised that a full quota stops no session, that one fleet has the whole sixteenth, and that sessions pass the quota by no more.
With two users no rule keeps all three, since the first may already have taken the sixteenth. The last gives way, because a session that cannot start stops payments.
The default quota leaves memory for one reserve only.

**A moved key.** In format 3, a key that moved to another lease left its charge behind, so a user who then ended the old lease reached
the second reserve. From format 4 on the charge moves with the key. Dropping the lease altogether did the same, and nobody can be charged
for such a key, so that put is refused while the quota is full.

**Tests:** `a_lease_without_keys_is_guarded_by_its_user`, `one_users_sessions_leave_room_for_anothers`,
`a_key_that_changes_its_lease_still_counts_against_its_users_reserve`.

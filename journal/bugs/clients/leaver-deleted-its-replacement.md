# After a restore, a leaver deleted its replacement's key

> Area: clients. Status: current. Result: A leaver deletes a key only under its own renamed lease, or while grants are paused.

**The problem** (0.4/fix13-7). A restore moves an instance's keys to a lease that nobody renews, so an instance that leaves must delete them itself.
It went by their values. One that had slept through the restore then deleted the key of a newer instance with its id and address.

| Option | Verdict |
|---|---|
| The 20 bits of a lease's id that a restore keeps, alone | Exact, but a backup from before the instance's session has the key under other bits. A stopped instance would stay listed through the whole pause in grants, and nightly backups make that the usual case |
| Only during that pause, alone | Nobody can have registered then. But it leaves the instance's own key for a TTL once the pause has ended |
| Take a lease, and spare keys under its siblings, as a returning instance does | It needs a call that is not repeated in all four libraries, and a refusal under load looks like the pause |
| Mark inherited leases by a high bit | It changes what a takeover's members must compute alike, and does nothing against 0.5.0 |
| **Either of the first two** | Chosen |

[The earlier attempt](whose-key-it-is.md) gave up because "the node would have to say that it holds grants". It already did: `grants_held_seconds` is in its status, which any user may read.
The status is asked after the key is read, so a pause that still lasts also lasted at the read. It is asked only if the bits differ.

**Left.** After the pause, a key from an earlier run stays for its TTL, like that of any dead instance in the backup. One newer lease in a million has the same bits.

**Tests.** `leaving beside a newer instance after a restore` failed in Java and Python before. `leaving during the hold of an older backup` keeps the bits from being used alone.
The scenarios' stand-in for an inherited lease had the id 1, and now keeps the low bits as a real one does.

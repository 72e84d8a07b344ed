# The audit stream

> Area: security. Status: current. Result: One file and one rate for each kind of record, and no call waits for either.

A node kept no record of who logged in, was denied, or changed users and members, and a backup needed root. A record had
to survive a blip, in which 40,000 logins and revocations are ordinary, and a client that floods on purpose.

## Where it goes

Only the chosen design was built. The others were ruled out by arithmetic or by reading the code.

| Option | Why not |
|---|---|
| The log, through its outlet | Its queue of 1 MiB holds about 6,000 records, so a blip could drop the log's own lines. It makes one write and one wake-up a line |
| Through Raft | A login writes nothing today, and a denied write never enters the log. Any stranger could then make every voter sync |
| One rotating file | At 160 bytes a record, 3.4 million denials push everything out of 512 MiB |
| A file for each kind | Chosen, with a bucket for each, so that a flood cannot rotate its own beginning away either |

The log's file is held open and reopened on SIGHUP. The stream's is opened for each batch, at most 20 times a second, which
needs no signal and also copes with a file that was deleted.

The default folder is inside the data folder, the one place that a node is sure to be allowed to write. The price is that a
wipe takes it along, and that a denied key's name is now in that folder, though still not in Raft's log.

## What it costs

Callgrind's inclusive counts, in an optimised build without LTO. One node with authentication on took 1,000 each of login,
grant, put and revocation through the gateway, with `--audit-writes='*'` and again with `--audit-output=none`.

| Work | Instructions |
|---|---|
| Any unary call: keeping the request at hand | 110 |
| Any identified call: the check for the backup role | 230 |
| A record of a login or revocation, on the shard | 6,200 |
| A record of a put, on the shard | 6,900 |
| A record, on the stream's thread | 2,000 |
| The whole run | 828 million, against 807 million with no stream |

Only a record takes a lock, and only the first after a rest wakes the thread. An instance makes two or three records in a
blip, unless its writes are audited.

Without callgrind, one node took 40,000 each of the same four calls in 39 s, from one user and host. It wrote all 120,000
records, in 22 MB, and the stream's thread used 0.21 s of CPU. A whole blip was not timed with and without the stream.

## The backup role

The suspicion was that a backup holds the signing secret, which would make the role root in disguise. It does not, and a
test now tries every 32 bytes of a backup as the secret, and finds it in the data folder by the same search.

A role called `backup` may exist in a cluster already, and an upgrade would have handed its holders every key. Hence
`tidewater:backup`. Roles only add rights, and a user with none may still grant leases and revoke empty ones, so the holder
is confined too. Front ends do that, not apply, so nodes of 0.1.0 reach the same state.

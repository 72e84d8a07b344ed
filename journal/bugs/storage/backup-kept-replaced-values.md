# A slow backup could run a full node out of memory

> Area: storage. Status: current. Result: While a backup runs, the node reads its resident memory ten times a second.

**Found by** the script of K34. A node of 2 GiB with a full store and 19,000 clients took 2,194 MiB when every value was replaced during a backup.

**Cause.** A backup keeps the values of its moment for as long as its client takes. The default quota leaves room for one such copy and
5,000 clients. Nothing looked at what was really in use, and two backups can keep two copies.

**Fix.** While a backup runs, the node reads its resident memory ten times a second. Past fifteen sixteenths of its limit, after the
allocator has given back what it freed, the backup ends with Unavailable. The script's node now takes 1,964 MiB. A node that was that full
already may still grow by a thirty-second, so that it can be backed up.

**Not built.** Counting the bytes written since the backup began: one hot key would end backups that hold next to nothing. A quota that
falls as clients connect: it removes no data.

**Cost.** A backup can now fail on a node that is nearly out of memory, whatever has made it so.

A checkpoint keeps replaced values too, and [makes writes wait](checkpoint-kept-replaced-values.md).

**Test.** `TestBackupThatKeepsTooManyReplacedValuesIsEnded`, which fails without the fix.

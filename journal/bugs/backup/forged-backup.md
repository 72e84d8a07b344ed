# Whoever can write to an archive can forge a backup

> Area: backup. Status: current. Result: Open: the cure needs a secret that only uploaders have.

**Found by** reading the manual's limits (`0.4/M16`). **It is not fixed.** `tests/known-bugs/tools/forged_backup.py` puts another cluster's backup file into an archive as its newest, and `backup verify` accepts it.

Every object is made from public things: the format, a checksum, and at most a public key. So whatever a restore checks within the archive, a writer can compute too. The cure is a secret that only uploaders have, with its public half given to each restore. That is a new option with keys to manage, and no change to the present commands can replace it.

# A restore at a moved founder's first address stopped nobody

> Area: backup. Status: current. Result: Every backup without peer URLs needs `--original-stopped`.

**Found by** a tester's script on real processes (`0.4/fix9-2`).

**How it showed.** On 0.4.0 a founder was moved by `member update`. Its cluster's backup was restored at the first address, and the command exited with 0. The old majority returned, and both granted one lock.

**Cause.** Such a backup has no peer URLs. The restore took a founder's id for proof of its address, but a move keeps the id.

**Fix.** Every backup without peer URLs needs `--original-stopped`. That includes one that lists no member, which used to pass.

**Cost.** The flag is also needed where the new cluster keeps all the old addresses.

**Test.** `TestBackupWithoutPeerURLsTakesTheOperatorsWordAtAFoundersAddress`.

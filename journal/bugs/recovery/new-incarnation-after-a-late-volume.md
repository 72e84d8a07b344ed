# A log that was renewed on a bare mount point is renewed once more

> Area: recovery. Status: current. Result: Not fixed: it costs one more admission, and no entry.

**Found by** the simulator: seed 48024628 of `35708ae`, a reckless one, fails with "lost a log that no fault took".

**How it showed.** A node's log had been moved by copies that kept its incarnation. An older copy of that log was then put back, and the node started
without its data volume, so the log got a new incarnation. When the volume was mounted, the log got another.

**Cause.** The data folder takes any log that has counted fewer moves than its last superseding copy for one that was left behind. This log was, but had been
renewed since.

**Not fixed.** The second renewal loses no entry and costs the node one more admission. To accept a log that the data folder has never seen, on a lower count,
would weaken the guard against a rollback. The simulator does not excuse it, and no test shows it.

Seed 48682654 of `94ebe80` fails in the same way. It and seed 48630478 were the only failures among the 100,000 from 48600000.

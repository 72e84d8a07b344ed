# An old Java or Python instance removed a newer one's keys

> Area: clients. Status: current. Result: A key is put only if it was last written before the session's first lease on that cluster was granted.

**Found by** reading, in the check of the clients.

**How it showed.** An instance lost its lease, and another started with the same id. The old one then put its keys over the new one's. When it closed, the new one was unlisted for good.

**Cause.** The keys were put without a condition, so a late copy of the request could do the same.

**Fix.** A key is put only if it was last written before the session's first lease on that cluster was granted. One that another has is tried again each quarter of a TTL. A new lease is also known to `close` before its keys are put, so closing in that moment no longer leaves them for a TTL.

**Cost.** A session needs permission to read its own keys. One more thread for a session that has keys. After a lost lease they are back up to 0.5 s later.

**Test.** "newer instance" in `tests/go/compat/member_test.go`.

# Very many waiting read locks ended a client's other grants

> Area: leases. Status: current. Result: In all four, at most 64 of a client's waiters keep a call open.

**Found by** tests with 1,000 and 1,200 waiting read locks, in Java (0.4/java-12) and Python (0.4/clients5-7).

**Cause.** Each name's oldest waiter keeps a call open for 2 s. Java's renewals queued behind those for a stream. Python ran out of descriptors, and could not connect to renew. Go and Rust keep a stream for renewals, and lost no grant in such a test, but their polls had no bound either.

**Fix.** In all four, at most 64 of a client's waiters keep a call open. Another waits by itself for as long, and asks with a call that is answered at once. Making it queue for one of the 64 was weighed: with 1,000 names, its turn would go unseen for 30 s.

**Cost.** Beyond 64 names, a waiter learns of its turn up to 2 s late, or in Rust a quarter of the TTL, up to 15 s.

**Test.** `readers of many names`, in all four.

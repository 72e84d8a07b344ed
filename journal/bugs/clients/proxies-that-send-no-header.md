# Java and Python lost sessions behind proxies that send no header

> Area: clients. Status: current. Result: Java knows such a proxy by its members' ids, and Python's loan pays for five extra renewals.

**Found by** pausing each of three nodes in turn behind HAProxy, for 13 s, under sessions of 8 s. The [budget](../../java-and-python-on-one-budget.md) had kept quick repeats of a renewal only for proxies that show themselves, and in Python for a lone address.

| Client and proxy | Sessions lost for each client and pause: 0.5.0 | With the budget | Now |
|---|---|---|---|
| Python, two addresses in `mode tcp` | 0 of 36 | 4 of 36 | 0 of 72 |
| Java, one address in `mode http` | 0 of 3 | 3 of 9 | 0 of 18 |

**Cause.** The proxy answered the knock, or a sound node the probe, so the client waited. Its one move, after a third of the TTL, reached the paused node again once in three times. The next came too late.

| Option | Outcome |
|---|---|
| Java treats a lone address as a proxy | Not tried. A fleet behind one virtual address would repeat its renewals in every overload |
| **Java compares the member ids in a connection's answers** | Exact, and free for direct clients. A proxy that keeps a connection on one node needs no repeats, since the probe goes there too |
| The same in Python | Not tried. A quiet session has too few connections to see two members |
| Python's loan pays for three extra renewals | 1 of 72 lost |
| **For five** | A direct client also sends them in an overload, each on a connection of its own, but only once until ten answers have repaid the loan |

A renewal that a later one has overtaken is now given up whatever the budget says. It would otherwise hold up the regular ones for up to 40 s.

The scenarios are `renewal behind two TCP proxies` and `renewal behind a proxy that takes nodes in turn`.

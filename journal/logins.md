# Logins must not reopen the storm

> Area: security. Status: current. Result: bcrypt runs once for each password on a node.

## The problem

etcd's Go client logs in again for every stream, and etcd runs bcrypt for each login. On three cores etcd 3.7.5 managed 40 to 45 logins a second. A blip of 40,000 instances with two streams each needs 120,000 in 30 seconds.

## Tokens

| Option | Verdict |
|---|---|
| Random tokens recorded through the log, as etcd's `simple` | One write a login, and a table that grows with the storm. Not built. |
| JWT with the operator's key files, as etcd's `jwt` | Stateless, but needs keys handed out. Not built. |
| An HMAC under a secret in the replicated state | Stateless, needs no set-up, and a login writes nothing. Chosen. |

A stateless token cannot be extended by use, as etcd's simple tokens are, and some clients never log in twice. The last good token is kept on each connection anyway, to skip the HMAC, so its expiry slides there. Such a client still fails if it reconnects after the TTL; that is the price.

That price was too high: a library that logs in once was locked out by every rolling restart. Three ways to share a token's use were weighed, and only the last was built. Asking the peers about an expired token fails just when it matters, as the node that knew has stopped. One "last used" time for each user would keep a stolen token alive for as long as anybody used that account. So nodes report used tokens through the log, at most one write a second each, and the user's record lists them at about 16 bytes a token. A login still writes nothing, and a token is first reported at a sixth of its TTL, which is after a blip is over. Each write rehashes that user's list. It has one entry for each second in which a live token was issued, so 40,000 at the very worst; that cost was not measured.

A token can reach a node that has not yet applied the user or the secret. Rejecting it would be a wrong answer, so a token that is not recognised costs one read confirmation first.

## Passwords

The result of each bcrypt run is remembered under a keyed hash, and overlapping identical checks share one run. Once the right password is known, a wrong one could be refused in a microsecond. That was left out on purpose: it would let an attacker try as many passwords as the node serves requests.

So guesses queue for bcrypt, and the question is who goes first.

1. **Hosts with no recent failure, then connections with few attempts** (commit 95f9432). It passed its unit test and failed the measurement: a first login during a flood did not finish in 15 s. The flood had filled all 1,024 places before its first failure was known, so its guesses ranked as innocent, while the real client, on the same address and later, ranked as a suspect.
2. **Attempts on the connection, plus attempts from the host up to eight.** Nothing waits for an outcome. The same login took 158 ms. Chosen.

A guesser that shares the client's address and opens a new connection for each guess cannot be told from it. Clients whose password the node has already seen are not affected.

## Figures

One node on three cores and a Go client on three others, bcrypt cost 10, single runs. The machine was shared and heavily loaded, so these compare designs and no more. The flood is 2,000 concurrent callers on 50 connections, each guess new.

| | Ranking 1 | Ranking 2 | etcd 3.7.5 (two runs) |
|---|---|---|---|
| Logins a second, 100 connections, one password | 18,677 | 27,756 | 45, 40 |
| Renewal p99, quiet | 9.6 ms | 7.6 ms | 4.8, 3.2 ms |
| Renewal p99 in the flood | 92 ms | 8.9 ms | the one renewal took 15.4, 15.5 s |
| First login in the flood | over 15 s | 158 ms | over 15 s |
| Log lines | 8 | 8 | 169,445, 93,655 |

The ranking does not touch renewals or remembered logins, so the differences between the first two columns in the first three rows are probably the other load.

Not solved: each distinct password still costs one run on each node after it starts. At about 50 ms a run on two threads, 800 users with their own passwords would take 20 s after a blackout. Client certificates have no such cost. [Their leases wait for them](bugs/serving/floods-of-handshakes-and-logins.md).

## Tokens without wall clocks

A token's expiry was a date. With one node's clock a year behind, its tokens worked nowhere else, and those from a clock a year ahead never ended. After a power cut clocks are wrong until NTP comes, which is just when the fleet logs in.

| Option | Verdict |
|---|---|
| Each node counts from when it first sees a token | An old token would be fresh on each node, and after each restart |
| The log position, and each node's own time of applying it | Says nothing while the log is idle, and is lost in a restart |
| The lease clock | Chosen. All nodes agree on it, and it survives restarts. It rested while there was no lease, so now it also runs while authentication is on, at the cost that one lease has. |

The clock slows under overload and stops in an outage, so a token may live longer than its TTL but never shorter.

A second token format, switched on once every member is upgraded, would have had a moment at which one node issues what the next refuses, while the fleet reconnects to the last node. So the format stays, and only the meaning of its 64 bits of expiry changes: an old node reads a far date. The price is that old nodes do not expire new tokens during the upgrade, and that the cluster's name gets only 31 bits, which is enough because they are signed. The first of those prices [was too high](bugs/security/certificates-and-tokens-outlived.md): a cluster of format 1 now dates its tokens.

Replacing the secret also raises every user's password revision. Open calls hold a checked caller and not a token, so they would otherwise go on. For the same reason a token that claims a revision still to come is refused.

# Logins must not reopen the storm

## The problem

etcd's Go client logs in again for every stream, and etcd runs bcrypt for each login. On three cores etcd 3.7.5 managed 40 to 45 logins a second. A blip of 40,000 instances with two streams each needs 120,000 in 30 seconds.

## Tokens

| Option | Verdict |
|---|---|
| Random tokens recorded through the log, as etcd's `simple` | One write a login, and a table that grows with the storm. Not built. |
| JWT with the operator's key files, as etcd's `jwt` | Stateless, but needs keys handed out. Not built. |
| An HMAC under a secret in the replicated state | Stateless, needs no set-up, and a login writes nothing. Chosen. |

A stateless token cannot be extended by use, as etcd's simple tokens are, and some clients never log in twice. The last good token is kept on each connection anyway, to skip the HMAC, so its expiry slides there. Such a client still fails if it reconnects after the TTL; that is the price.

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

Not solved: each distinct password still costs one run on each node after it starts. At about 50 ms a run on two threads, 800 users with their own passwords would take 20 s after a blackout. Client certificates have no such cost.

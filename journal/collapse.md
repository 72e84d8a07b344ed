# Why a full link collapsed, and what stops it

> Area: overload. Status: current. Result: Explains why three voters with full links never recovered.

[full-network.md](full-network.md) ends with three voters that never recovered under 40,000 instances, and a
blackout that was still admitting clients after 64 s. Both broke P8. I had guessed at the cause and
had proposed sending clients only to peers with room, and moving the leader. Neither was needed.

The figures are single runs of 40,000 instances and 2,000,000 keys on five 4-core voters and 44 generators.
A script on each voter read its metrics and the kernel's TCP counters every 3 s. The drill was not changed.

## Cause 1: waiting cost more than running

A client whose call is late sends a health check every 500 ms: six to eight packets a second, with
acknowledgements. One that is up needs about three. So a long line filled the link by itself, the node
saw the queue and admitted more slowly, and the line stayed long. In a `burst`, one voter had 5,000 waiting
and received 90,000 segments a second, but sent only 28 MB/s of the 75 that it could.

| Option | Why not, or the result |
|---|---|
| Make the drill probe less | That changes the test, and other clients may do the same. The Rust client does now back off. |
| Answer a waiting client's health checks late | It has 1 s of patience, and the link's queue comes on top. |
| Refuse everyone in a long line | Go's client ignores hints and gives up after 100 tries, and it waits in silence, for free. |
| Refuse, with a short hint, any that have waited 2 s (`7987287`) | What we had. Each came back within a second, at about 15 packets a visit. |
| **Refuse those that probe, with an appointment** | `burst`: all ready in 29.7 s against 52.0 s. Unanswered health checks: 2 against 173. |

That build also let events wait up to 3 s, and fixed a mistake: events left with a renewal's answer only if they
had waited under 160 ms, so on a full link, where it mattered, they never did. I did not time the three apart.

## Cause 2: the herd

I thought that was all, and cut two voters off at 28 s instead of 6 s, when they hold the most clients. It was
the worst run yet: the fleet never came up, 17,000 leases went, and 57,093 of 448,100 puts were never acknowledged.

The 15,000 clients that moved went straight past the entrance, by an earlier fix (`134b388`), and each
resumed 20 watches. The links dropped packets, at up to 14,000 retransmissions a second. A few losses in
a row look like a dead node, so running clients moved too, and each survivor went on accepting 2,000
to 4,000 connections a second for as long as I watched.

A move needs about a dozen packets to save its session and some fifty for the rest. Now only the renewals
pass at once, and the other calls go to the front of the line and wait for a turn. In the same test the
queue stayed under 20 ms, retransmissions under 200 a second, and every check passed. The price is that
moved watches resumed up to 12 s late. Cutting every client off for 2.5 s, so that 27,000 moved at once, also
passed.

The independent check then found that Go's client logs in before every stream, so one with a password never
reached its renewal. Logins now skip the line too.

## Cause 3: not load at all

With two voters cut off at 6 s, the released build lost 393 sessions although no queue passed 50 ms.
The three that the report named had all been on one of the two. The drill's client tries the other
dead voter for 2.5 s, then its own again, and so needs 9.2 s from its last renewal; the TTL and the hold
gave it 9.15 s. Real clients try dead nodes in turn too, so the lease clock now stops for 2 s when several
nodes fall silent together.

## Rehearsal

On one machine, 12,000 instances behind caps of 9,000 packets a second collapsed in the warm-up. I had scaled
the cap with the fleet, but the packets between nodes do not shrink with it, and filled the leader's link alone.

## What is left

A link that cannot carry the renewals of the clients that it already has still fails them, and a queue near
the clients is invisible to the node.

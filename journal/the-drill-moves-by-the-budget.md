# The drill's clients move by the libraries' budget

> Area: testing. Status: current. Result: Leadership lag after silent nodes is 0.4 to 1 s, from 1.9 and 3.1. That gain is the client's, not the store's.

## The problem

The drill's client had its own rule: probe after 0.5 s, and leave unless that very probe is answered in 1 s. That was too slow for a dead node, and too quick for a busy one.

- A candidate on a silent node learnt that it led 1.5 s after its next renewal, and 3 s after it if the next node was silent too.
- With 400,000 stock starts, every edge took a second to answer. Two million probes failed, and each cost a dial and 20 watches, which kept the edges that slow for 100 s.

The store cannot help with the first: only a client can notice that its node is silent.

## The design

The client draws on the Rust client's own `Patience`. Any byte answers a probe. It leaves only once another node has answered, and follows advice to move only while the budget lasts.
It does not knock, and the client that `--go-client` plays is as it was.

| Leadership lag, 600 instances, one run each, against the same server | Before, [from another day](grace-for-the-living.md) | Now | Target |
|---|---|---|---|
| The leader is killed | 0.25 s | 0.23 s | 0.4 s |
| The leader is silent | 1.91 s | 0.64 s | 1 s |
| Two followers are silent | 3.14 s | 0.44 s | 1.5 s |

With another seed, the wider dials below and a load of 200, the silent cases took 0.77 and 1.01 s, and 0.59 and 0.95 s with `Attach`. No session was lost. A candidate notices nothing before its next renewal, which can be 0.7 s after the legal moment, so the worst case is about 0.9 s with one silent node and 1.3 s with two.

## What failed

The first version dialled again whenever the patience ran out, and at once after a dial that timed out. The libraries can afford that pace because they knock first. Dials are now four times as far apart each time.

| `weak-all:drill`, of 2,400 | Sessions lost | Dials for each instance | Packets dropped |
|---|---|---|---|
| The former client | 0 | 8.5 | 14% |
| The first version | 75 | 13.5 | 17% |
| Dials ever wider apart, two runs, with a newer server | 0; 0 | 8.0; 7.9 | 13% |

With the first version, `load-x4:drill` started 72 a second against 61, and `weak-three:drill` lost none with either. A stock start of 400,000 still filled the edges' links, with a tenth as many moves for silence.

# Learnt nodes slowed Java and Python behind a proxy

> Area: clients. Status: current. Result: They dial a learnt node only once it has answered a knock, so a program of 0.5.0 behind a firewall is as quick as before.

Both began to [learn nodes](../../edges-under-load.md) by default. After any failure at their one address they tried a learnt node first, and waited for it. Each such wait also doubled their patience.

One node advertised an address that drops packets, behind a TCP proxy that failed four times in 30 s. These are the slowest reads after a failure, in single runs on a busy machine.

| The proxy | Client | Fixed endpoints | Learning, before | After |
|---|---|---|---|---|
| Resets its connections | Java | Under 0.8 s | 1.1 to 3.4 s | Under 0.4 s |
| | Python | Under 0.5 s | 1.0 to 3.9 s | Under 0.4 s |
| Is down for 0.5 s | Java | 0.6 to 0.9 s | 1.0 to 2.7 s | 0.6 to 0.7 s |
| | Python | 0.5 to 0.7 s | 2.2 to 3.8 s | 0.6 to 0.8 s |

Now the given nodes are dialled as before, while a knock goes to one learnt node. A busy node's refusals move a client only if it was given another. `TestRuleOfLearningBehindAFirewall` checks the knock.

A learnt node whose certificate does not fit answers the knock, and so still costs one quick failure between the given nodes' dials. Rust and Go wait for one learnt node, as they did in 0.5.0.

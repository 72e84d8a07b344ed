# Taking chance out of the Rust tests

> Area: testing. Status: current. Result: Tests have fixed seeds, and wait for conditions.

**Problem.** A review of the gate found property tests without a seed, a test that passed if any of 20 tries did, fixed sleeps, and a simulator test that needed 600 seeds to reach 55 paths.

## The simulator

Any change reshuffles the seeds. Counted over 600, 18 of the 55 paths were reached by fewer than 40 seeds, and the rarest by 6. The planted bugs searched up to 3,000 random seeds each.

| Option | Verdict |
|---|---|
| More random seeds | It costs every run minutes, and says nothing about the margin |
| A script for each path, with no dice | It would break with each change of timing, since most paths need a fault to meet a moment |
| **Scenarios:** a fixed layout and kinds of fault, with the rest left to the seed | Chosen |

| Path or planted bug | Random seeds | Its scenario |
|---|---|---|
| A node stops once it is replaced | 1% | 42% |
| A stalled disk is noticed | 1.5% | 52% |
| Gaps in three logs at once | 1.7% | 100% |
| Apply waits for a damaged value | 1.8% | 56% |
| A learner is dismissed | 2.3% | 12% |
| `deposed-renewal` | Not counted | 10% |
| `erased-log` | Not counted | 4% |

The scenarios' shares are of 50 seeds. The last three are the lowest. The twelve planted bugs are now caught in 2 s on three cores, in the `sim` profile.

Wrong guesses: twins do not catch `reused-incarnation` as a lost write, and late log volumes do (38%). Damage to every log never struck an ordinary cluster of five three times over, and always does in a reckless run. `erased-log` is mostly reported as a broken P1 before the check of last copies runs, and more frequent faults made that worse.

## Real threads and processes

- **The note of the log's reach, beside a silent peer.** The test allowed no gap of 2.5 s, in any of 20 tries, because a call to a silent peer ends after 3 s. Now a relay feeds the callers an endless answer, so their reads never time out. A note that waited for a peer would stand still for ever, and the test needs no limit. It fails when the audit is put back on the notary's thread.
- **A write whose fate is open** made up to 30 tries with sleeps. It now waits for the node's count of pending proposals.
- **A change that would lose the majority** slept for 3 s and took any error, even its own time-out. It now expects the refusal by name. It timed out once in 20 runs, at about the time when the machine ran out of memory, and in none of 380 more.
- **Windows in which something must not happen** cannot fail by chance, but a slow start could use them up. They now open once the node is listening. That history is never given up while a member is silent is also stepped through an hour of manual time.

The sleeps that remain give a fault its length, let a TTL or a whole second pass, or pace writes.

With 12 test threads on one core, the node's 178 tests passed in each of three runs. With 24 on two cores, 267 of 268 process tests passed: `restarting_every_node_in_turn_…` lost 5 of its 20 sessions of 8 s, while each restart took 5 to 7 s. It still has that limit, so it needs the cores that CI gives it.

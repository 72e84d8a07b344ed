# The final check of format 5

> Area: testing. Status: current. Result: Repeats the check of format 4 on format 5.

Someone who had not written the code repeated [the check of format 4](final-check-format-4.md), which describes the checks and lists the older promises.
**The builds checked were `e775dddb`, `b7cdaddf` and, briefly, `e8d4086c`.** No check found a lost write or a wrong answer.
Later changes had none of these checks. They include `8c22259f` to replicas, and `36467f74` to partitions.

Everything ran on eight cores of a busy machine with 32, with temporary files in memory. Load averages are the whole machine's.
Up to seven checks ran at once, so they caused some of that load.

## New promises, and what checked each

| Promise | Checked by |
|---|---|
| [A semaphore](../docs/locks.md#semaphores-and-read-write-locks) has at most its limit, claims are granted in order, and no reader holds beside a writer | Recorder, sharing test |
| A partition has one owner, with a rising token. Turn and Assign are linearizable | Recorder, sharing test |
| A waiter on a paused node keeps its place until its turn comes | Recorder |
| An abandoned write does not undo a later one, while clocks run | Recorder, for rights and passwords |
| A rolling upgrade from 0.3.0 to format 5 keeps every promise | Recorder, fault test |
| A lease without keys is closed to other tenants | Not checked here |

## Was a promise narrowed, or a bug renamed?

No promise among P1 to P9 was weakened since `b4e3e54a`. P8 now says outright that a fleet of 400,000 breaks it, which is scale-1.

- **K24** had been moved from the known issues to the limits by design, although its trigger had only become rarer. `d2f6fadb` made it a known issue again.
- **locks-1 is fixed in part, and the rest is now called a limit.** A waiter whose turn comes while its node is paused still loses its place.
- **late-1's fix needs clocks,** so it is not a promise. P3 allowed the late write before, and still does.
- **storage-5 and operator-41** have narrower rows, and remain known issues.
- **K39's fix withdraws a right** that 0.3.0 documented: to use another tenant's lease while it has no keys. The changelog has the upgrade step.

## Results

| Check | Build | Load | Result |
|---|---|---|---|
| Recorder: five voters and three replicas in two sites, with mutual TLS and logins | `e775dddb` | 147 to 371 | 166,674 calls and 10 faults. Passed once a new rule was corrected, as told below |
| The same, upgrading all eight nodes from 0.3.0 | `e775dddb` | 221 to 280 | 220,088 calls, 15 faults and 8 upgrades: passed |
| The same without an upgrade, with damaged, wiped and rolled-back disks | `b7cdaddf` | 238 to 267 | 103,816 calls and 7 faults: passed |
| The same, with crashes, a pause, a partition and wipes | `e8d4086c` | 149 to 186 | 76,512 calls and 7 faults: passed |
| Fault test, seed 4704, with `-tls -replicas 2 -instances 300 -duration 3m`, upgrading from 0.3.0 | `b7cdaddf` | 162 to 604 | 570,018 calls and 31 faults: passed. Its longest stall in the first 3 minutes, 23 s, matches a fault that failed every sync on all nodes |
| `TestSharedNamesKeepTheirLimitsUnderFaults`, with Go clients only | `b7cdaddf` | About 225 | 975 grants: passed |
| `tests/known-bugs`, the cases that CI runs | `e775dddb` | 215 to 267 | 33 of 34 show, as they should. operator-23 needs older releases, and was not set up |
| Earlier bugs' scripts | `e775dddb` | 37 to 476 | 155 of 180 cases passed, 7 show a documented limit or issue, and 18 could not be set up. See below |

## Changes to the recorder

Nobody else has read these. The changed checker caught all of 25 forged answers, two of them to Turn and Assign. No forgery tests the rule for locks-1.

- It knows the new Lock keys and sites. It calls Turn and Assign, and compares each answer with the store at the answer's revision.
- It has no allowance for locks-1. A new rule fails a waiter that loses its key during its call, unless it was first in line.
- It pauses a node for 16 s or more, and sends changes of rights and passwords to it. A change with an unknown outcome may land up to 10 s
  after it was sent: 3 s of pause, and the node's 7 s. Beside 0.3.0, those 10 s still count from the call's end.

**The new rule at first failed five calls.** Lock calls of one lease make identical keys, and the checker gave a key to the latest call. In each of the five, an
earlier call of that lease had just given up, and its key was rightly withdrawn. The rule now passes over a key that
appears within a second of such a call and lasts under a second. The same record then passed.

An earlier run was stopped and discarded, because `nft` was missing and so its partitions cut nothing.

## Earlier bugs' scripts

| Scripts | Result |
|---|---|
| K9, K22, K23, K38, no login without a majority, a repeated Lock that rewrites its key | They show. Each is a documented limit, difference or known issue |
| The far leader | It shows, as before. The script gives no `--leader-sites` |
| The drill in a partition, and the rebuilding of a distant voter, which failed last time | Passed, at a load of 90 to 98 |
| Six with a lone founder | Passed with `--initial-cluster-state new` |
| K2, K3, the lost last block, two that import, two that need 0.1.0, and five that need the recipes | Outdated: they could not be set up |
| Four that need nginx or HAProxy, one that needs aetcd, and one that needs four cores | Not set up |
| The Kubernetes rollout, a fault at the peak, and the random walk of an operator | Not run |

## Not checked

Takeovers, the drill's storms, the holders, the restarts and continuous backup were not repeated. Nor were the Java and Python clients, real power cuts or more than 300 instances
checked. The recorded runs were short, and the recorder used only some of its faults.

## Found afterwards: Status paired a term with the leader before it

`TestPromisesHoldUnderEveryFault` failed on `11e30c8b` with "one term has two leaders". The logs show one leader for that term. Within 2 ms of a hand-over,
a follower's Status gave the new term with the old leader, since it read the two from different places. They are now published and read as one value.
No test forces that moment, so only the fault test covers it, by chance.

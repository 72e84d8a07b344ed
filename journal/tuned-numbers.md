# Counting the tuned numbers of `flow`

> Area: overload. Status: current. Result: `flow` has 109, from 117. The aim of 59 is missed, and needs memory, credit and sealing redesigned.

## The method

A tuned number is a named constant, or a field of a `Tuning`'s default, outside tests. Lists of variants, units and indexes are left out. The review of `25792395` counted 118 by hand,
and this gives 117. Literals in expressions are not counted, so moving a number into one would lower the count and gain nothing.

```python
import re, subprocess, sys

NOT_TUNED = {"ALL", "DEFAULT", "TUNING", "USES", "SECOND", "OVERDUE"}
git = lambda *words: subprocess.check_output(["git", *words], text=True)
commit, total = sys.argv[1], 0
for path in git("ls-tree", "-r", "--name-only", commit, "crates/flow/src").split():
    if not path.endswith("tests.rs"):
        text = git("show", f"{commit}:{path}").split("#[cfg(test)]\nmod tests {")[0]
        names = re.findall(r"^\s*(?:pub(?:\([a-z]+\))? )?const ([A-Z_]+):", text, re.M)
        total += sum(name not in NOT_TUNED for name in names)
        if default := re.search(r"const DEFAULT: Self = Self \{(.*?)\n    \}", text, re.S):
            total += len(re.findall(r"^        \w+:", default[1], re.M))
print(total)
```

## What went, from 106

| Number | How |
|---|---|
| The leader's three trips | Deleted with [the shares by delay](slow-nodes.md) |
| The 1% of sessions that may move in a second | It is the intake's 5% of the margin's fifth |
| The 50 ms for which a queue must stand | It is the three waits, a tick apart, so now 60 ms |
| The eighth by which an upload gets on | Readers had the same rule, written twice |
| The 250 ms of a prompt reader | It is the time of a reply that is not held up |

That made 101. Pacing a fan-out, credit for larger fleets and other work beside this have brought the rest.

## Why not more

Memory has 19, credit and the fair queue 15, the renewals' three files 17, sealing 7 and long work 6. Each is the size or limit of a rule that answers a recorded fault.
The scheduler has 24, and `tidewater-storm` fails a scenario without each of the rules that it takes out.

About 15 more are equal to another by chance, such as four times of 2 s and three sizes of 64 KiB. One name for each group would reach about 85. It would delete no rule, and would tie
a lease's strain to a write's timeout. Writing the rest as multiples of the heartbeat would only hide the multipliers. Neither was done.

Not tried, and likeliest to remove rules: one measure of lost packets for admission, placement and longer leases, which now have one each; and one test of a slow reader for long work's
three spare lanes, the seats for claims and the standing of watches.

## Eight more rules taken out

[This patch](patches/flow-rules-taken-out.patch) takes out one rule at a time, among those that the model's own ablations leave alone. Each ran the 30 scenarios of `tidewater-storm` with two seeds. With every rule, none of the 60 fails.

| Without | Numbers | Fail | Changes of over a quarter |
|---|---|---|---|
| Four starts for each slot that the window gains | 1 | 3 | |
| Three waits before a queue counts as standing | 1 | 3 | |
| The link's own limit of 30 ms, in place of 20 | 1 | 2 | |
| Deliveries by the length of a pass | 1 | 0 | 4,000 watchers: ready p99 0.06 → 0.63 s. Events on full cores are four times as prompt |
| A hold that falls slowly | 1 | 0 | A bare link: renewal p99 0.44 → 0.62 s. The global key is up to twice as prompt |
| The shard's and apply's limit on the window | 1 | 0 | None |
| The hold for a busy shard | 1 | 0 | None |
| Spreading an event for every client | 5 | 0 | None |

The model cannot tell the last three from keeping them, and all three stay. It is a poor judge of them: it has no real queue of tasks, and spreading changed only 3 of its 60 runs at all.
Spreading answers [a fault of edges on separate machines](edges-under-load.md#an-event-for-every-client), and the other two are a node's answers to a full CPU. Neither the simulator nor the benchmark was run without them.
**If all five that fail nothing went, nine numbers would go,** which is under a fifth of the way to 59.

The scenario of a link that drops packets is chaotic but not flaky: three runs of all its variants gave the same bytes. Over 12 seeds its renewal p99 is 0.41 to 1.07 s, and seed 7 misses the bound of 1 s.
So a harmless change to `flow` can fail it, in every run. Compare several seeds before judging such a change.

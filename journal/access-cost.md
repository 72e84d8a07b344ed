# What authentication and limits cost the apply thread

> Area: security. Status: current. Result: Profiles what users and limits add to apply in a blip of a million instances.

At 1,000,000 instances, [the player](player.md) has a ready p99 of 0.82 s and an expiry 12.4 s late. With 100 users and their limits it has 24 and 38 s
([parallel-apply.md](parallel-apply.md)). The target is to stay within a fifth of the plain figures.

**Three changes cut a secured start by about a tenth and a put by a fifth in the apply benchmark. The player showed no clear gain, and no target is met.**
They [have since joined the product](apply-at-scale.md).

## Where the time goes

`perf` on the deciding thread, in `player --instances 700000 --voters 1 --cores-per-voter 6 --auth --limits`. Before the changes, during the first fleet's start,
`memcmp` took 8.1% and adding to the limits' tallies 2.6%. With the changes, for 3 s from 6 s after the blip, the 45 largest functions took 65%:

| Work | Share |
|---|---|
| Searching, routing and changing trees | 15% |
| `memcmp` and `memmove` | 7% |
| Waking callers and threads | 7% |
| Users, roles and limits | 5% |
| Decoding, and counting references to the entry's bytes | 4% |
| The allocator | 4% |
| Copying tree nodes that a snapshot shares | 3% |

The two profiles are of different phases, so they do not show a gain. In the second no function reaches 5%.

## A profile at 1,000,000, without users

`player --instances 1000000 --voters 1 --cores-per-voter 5`, at `5600fffe` without LTO and without the patch. Five cores give apply two threads. It is one run on a shared machine:
the ready p99 was 4.6 s, the expiry was 23.3 s late, and every check passed. `perf` took 6,674 samples of the deciding thread, in 3 s from about 6.6 s after the blip.

| Work | Share |
|---|---|
| Searching and routing in trees, with `memcmp` | 28% |
| `memmove`, whose callers were not recorded | 1% |
| Copying tree nodes that a snapshot shares | 6% |
| Decoding, and counting references to the entry's bytes | 7% |
| The allocator | 6% |

The checkpoint thread used a whole core throughout the profile, and 20 s of CPU in the 32 s after the blip. Apply copies each tree node that it changes while a snapshot shares it.
The roofline below has no row for that. Before a redesign, run the player once with checkpoints put off until the expiry ends, to see what they cost apply.
As a product change, that would lengthen the replay after a power cut.

Read such a profile with `perf report --sort comm,sym`. With `--comm apply --sort sym`, other threads' samples of the same functions were counted too.

## The changes

1. A put's key is compared with a role's bounds by its first 16 bytes, as a number. A lease's owner is looked up only if it is not the caller.
2. Limits on the bytes of the same keys share one tally, and a queued put's limits are checked once, not twice. The player's 100 users all write the same prefixes,
   which is the best case for sharing. Users with prefixes of their own gain nothing from it.
3. A caller's name takes one allocation, not two, and a lease's first put updates its grantee in place.

`cargo bench -p tidewater-node --bench blip -- small 300000 secured`, without LTO, on four cores of a shared machine. Figures are µs of apply's CPU, one run each.
All six runs ended with one hash.

| Changes | Load average | Put | Start | Expire |
|---|---|---|---|---|
| None | 6 | 3.42 | 22.0 | 4.11 |
| All three, side by side with it | 6 | 2.71 | 19.7 | 3.63 |
| None, with the cores swapped | 48 | 3.78 | 26.6 | 4.12 |
| All three, side by side with it | 48 | 2.76 | 20.1 | 3.52 |
| The first | 43 | 3.07 | 21.6 | 4.02 |
| The first two, side by side with it | 44 | 3.20 | 22.3 | 4.14 |

Renewals, which no change touches, differed by 2% in the first pair and by 19% and 16% in the others. So only the first pair is good, and **the gain of each change
by itself is lost in the noise.** Without users, the unchanged build took 2.70, 16.1 and 3.75 µs on the busy machine. A plain fleet of 40,000 on two cores was no slower:
5.53, 22.6 and 5.18 µs before, and 5.42, 19.6 and 4.91 after.

The player, with the arguments above, went from 0.60; 6.4 s to 0.57; 5.9 s, and apply's CPU from 26.9 to 26.6 s. That is one run each, and within the noise.

The patch passed the differential test on 1,500 seeds, and the simulator on 600 random seeds and 200 of `crowds`, from seed 69,000,000.

## The roofline

Counted from the costs in [parallel-apply.md](parallel-apply.md). To be 1 s late, a million leases must end in about 3.5 s, or 285,000 a second.

| Deciding threads needed | Expiry | Starts, puts and renewals | Sum |
|---|---|---|---|
| Today | 0.85 | 0.75 | 1.6 |
| Today, with 1.3 µs of checks on each of 240,000 commands a second | 0.85 or more | 1.06 | 1.9 |
| This design's floor | 0.43 | 0.4 | 0.83 |

With users, the writes alone need more than the thread, which would explain why the ready time collapses. Near that edge a small saving may matter more than it did at 700,000.
That has not been run. No way of sharing the thread with expiry meets both targets: a larger share only moves the delay to starts. So the share was left alone.

## The wrong guess

That a few functions held the cost. It is spread over dozens, and the plain fleet needs the thread's work nearly halved.

## The next design to try

None of this was built.

1. **Prepare entries on another thread.** It decodes each entry, hashes its keys, and finds each command's user, verdict and limits in a snapshot of the access rules.
   Apply uses those only if the rules are still that snapshot. The check of a lease's keys stays in order. By the profile this removes about a tenth of the thread's work.
2. **Queue puts across entries, and route them on the helpers.** Small entries then stop falling back to one thread. Each entry's hash must be worked out afterwards.
3. **Let deciding run ahead of the tree,** with readers on a published snapshot. Only this takes the tree's work, and the wait for it, off the deciding thread.
   Its risk is the copying of shared nodes, so measure that first.

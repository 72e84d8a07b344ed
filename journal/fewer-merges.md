# Large runs are left to die

> Area: storage. Status: current. Result: A byte of pods is written 4.3 times instead of 7.6, which misses the target of 2.5.

## The problem

All runs were merged once a fifth of their bytes was dead, and any run as soon as newer ones outweighed what was left of it. Churn does both constantly.

## What ships

If some run has 16 MiB, and the disk has room for three times the live data, large runs are merged only when half of all bytes are dead, or past 32 files. A run with nothing live costs nothing to drop. Small stores and tight disks keep the old rule. No format changes, and a merge is made as before.

One member, 30,000 pods of 10 KB overwritten in turn at 10 MB/s. MB/s passed to `write`, by thread:

| | Log | History and checkpoints | All |
|---|---|---|---|
| Before | 12.9 | 63.5 | 76 |
| After | 13.9 | 29.0 | 43 |

Overwriting in turn is the best case: no merge at all. In a model of random overwrites, merges fall from over 3 bytes for each one written to under 1. A flood of new keys is unchanged, at 3.6. With 2 GB in 28 runs, a start from a cold cache took 0.92 s, and 0.95 s before.

**Crashes at these sizes.** Three members with 240 MB in runs of up to 229 MB went through 17 power cuts with torn writes, of one member or all, during 100,000 random overwrites. Every value was right after each, after a wiped member's snapshot, and after a backup and restore. Restarts took at most 1.5 s. On a volume that another program filled, with four kills, nothing was lost either. There the runs reached three times the live data, as they do under the old rule.

kubeadm passes `--snapshot-count=10000`, which asked for a checkpoint, with its whole index, after each 4 MB of pods. Counts from there up are now ignored. That was not measured by itself with this rule; with the old one it made no difference to the bytes.

## What stands in the way

The rest is one copy in the log, one in a run, and two in history, whose segments carry each previous value so that they need no other file. Reaching 2.5 takes two changes of format: an index that names values in segments, and segments that point at each other. Then compaction no longer frees whole files, and damage to one file spreads to others. Neither was tried.

The price today is up to twice the live data in runs, and as much longer to load every value after a start.

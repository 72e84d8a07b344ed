# Six seeds in which a connected majority did not commit

> Area: testing. Status: current. Result: All six were waits that the guarantees state.

Each was replayed and traced at the commit where it failed. All are waits that the guarantees state, so no node code changed.

| Seeds | What happened | What was wrong |
|---|---|---|
| 1242, 3322, 8102904, 8103157 and 8103351 at `b47422b` | Of four voters, one had lost its log and another rebooted, while an admission or a promotion was logged but not committed. Three of four then need the operator's word | The simulated operator did not vouch. It now does whenever a log may hold a change |
| 200101 at `88a1d35` | Five voters moved to new disks. One served on a full disk, so it could not record that its copy had caught up, and then crashed. A second had become a new incarnation, and a third was wiped | The simulator counted the first as whole, and so took the data of three of five. A copy now counts as lost until its catch-up is recorded |

Both changes reshuffle the seeds, so these six could not be replayed with them. The evidence is the traces, and no stall in 30,000 fresh seeds since.

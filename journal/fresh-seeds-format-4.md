# 100,000 fresh seeds for 0.4.0

> Area: testing. Status: current. Result: The simulator's long run before 0.4.0.

Seeds 82,000,000 to 82,099,999 ran on `14e2d56f` plus the two fixes from [the run before](bugs/leases/overtaken-load-report.md). That build has the guards for takeover, and lacks
continuous backup. **99,997 passed, in 780 simulated hours, and three failed.** On the same build, 500 fresh seeds passed in each of six scenarios:
`takeover`, `rehearsal`, `lost-site`, `gray-failures`, `replica-tiers` and `late-volumes`.

Traces show all three failures to be the simulator's mistakes. None lost a write or gave a wrong answer. The whole run was not repeated after the corrections.

| Seed | Failure | Cause | Correction |
|---|---|---|---|
| 82060406 | P1: a log was lost that no fault took | A fault had rolled the log back. The node noticed only when its late data volume returned, and by then the simulator had forgotten the fault | Expect a new incarnation in that case |
| 82073121 | P7: an expiry was past the bound | The documented bound allows a quarter of what the lease clock advances, which is the TTL and the slack. The check allowed a quarter of the TTL alone, and the slack was 0.75 s. The clock had advanced 2.67 s and been held for 3.63 s, of 3.67 s allowed | Use the documented formula. The wording is the same in 0.3.0 |
| 82094993 | P8: no commit within 30 s | Of five voters, one was gone, one had a log that was older than its restart note, and one had rebooted. That is the documented wait for an operator to vouch. The simulated operator did not, because a dead learner shared the rolled-back voter's URL, so that voter seemed absent. Once vouched for, the cluster elected a leader in 0.1 s | Tell the voter from its learner |

The last case can puzzle a real operator too. A waiting node lists a member's URL as absent if any incarnation of that member is, even while another answers there.

After the corrections, those three seeds and 3,000 more from 83,000,000 passed.

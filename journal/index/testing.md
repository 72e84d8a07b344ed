# Testing: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Independent tests of the rules for starved replicas, and of shared names](../breaking-tiers-and-sharing.md) | Tests of starved replicas and shared names by someone who wrote neither | current |
| [Taking chance out of the Rust tests](../chance-in-rust-tests.md) | Tests have fixed seeds, and wait for conditions | current |
| [An independent check of claims, late writes, private leases and load reports](../check-of-claims-and-late-writes.md) | Checks six commits on real processes | current |
| [An independent check of format 5, the listen queue and suspended takeovers](../check-of-format-5.md) | Found that a founder did not report its suspension | current |
| [CI as a graph of steps with their own cores](../ci-lanes.md) | Each step starts when its builds have passed, pinned to cores of its own | current |
| [The drill: checking 800,000 watches for less than it costs to serve them](../drill.md) | Clients keep digests, which are compared with one record at the end | current |
| [Five failures on a crowded machine](../failures-on-a-crowded-machine.md) | Traces five failures of one CI run at a load average of 150 to 275 | current |
| [How the black-box fault test judges a run](../fault-test-design.md) | One watch on every key is the record against which all calls are judged | current |
| [The final check of format 4](../final-check-format-4.md) | Records clients under faults against the promises of 0.4.0 | current |
| [The final check of format 5](../final-check-format-5.md) | Repeats the check of format 4 on format 5 | current |
| [An independent check of 0.6.0](../final-check-format-7.md) | No lost write or wrong answer in 1.16 million calls under 171 faults. The Go module had become slower to leave cut-off replicas | current |
| [100,000 fresh seeds for 0.4.0](../fresh-seeds-format-4.md) | The simulator's long run before 0.4.0 | current |
| [100,000 fresh seeds for 0.5.0, and the finds again](../fresh-seeds-format-6.md) | 99,999 seeds passed and one failed, in 783 simulated hours | current |
| [Three new checks, run on 0.4.0](../new-checks-on-0.4.0.md) | Runs new checks on the code from before their fixes | current |
| [A cheap test of scale](../player.md) | Plays a fleet's writes against real voters, with no client connections | current |
| [The promises, checked on the code of 0.6.0](../promises-checked-at-0.6.0.md) | No lost write, wrong answer or early expiry in 2.6 million records under 332 rounds of faults. An edge learns of no new voters | current |
| [An old site that lives in the simulator](../simulated-old-site.md) | The takeover scenario keeps the old majority and its clients alive | current |
| [Simulating the rules of identity](../simulating-identity.md) | Reckless seeds lose data on any number of nodes, and check safety alone | current |
| [Two of the simulator's checks were wrong](../simulator-checks.md) | Two failures in 4,000 fresh seeds were faults of the checks | current |
| [Six seeds in which a connected majority did not commit](../simulator-stalls.md) | All six were waits that the guarantees state | current |
| [The simulator](../simulator.md) | The simulator drives the shipping state machines by hand, on one thread | current |
| [A fleet behind starved replicas never settled, and lost live sessions (scale-1)](../starved-replicas.md) | The cause was how replicas chose and shared their sources. Their tiers have since been deleted | superseded |
| [Replicas in the storm model](../storm-replicas.md) | A coarse model shows the collapse at 400,000 on one machine | current |
| [Tests for the last open bugs that had none](../tests-for-the-last-open-bugs.md) | Six known issues each got an expected failure | current |
| [What the test harnesses of 0.5.0 play and check](../tests-of-0.5.0.md) | A catalogue of the faults, checks and scenarios of each harness, as released | current |
| [The drill's clients move by the libraries' budget](../the-drill-moves-by-the-budget.md) | Leadership lag after silent nodes is 0.4 to 1 s, from 1.9 and 3.1. That gain is the client's, not the store's | current |
| [Ten failures that had no trace](../untraced-failures.md) | Runs ten failures again, and records what each showed | current |

# A restart during a short cut was logged as a clone (core-65)

> Area: recovery. Status: current. Result: A clone is reported only if each link has been heard since the other opened.

**Found by** the recorded check under faults (core-65).

**How it showed.** A voter was killed while its packets were lost, and was back within 1.5 s. Its peers logged that its disk had been cloned, and told the operator to stop one of the two.

**Cause.** The old link was still open. It asked whether it had been heard since its own opening, which it always had.

**Fix.** A clone is reported only if each link has been heard since the other opened. Which links are ignored is unchanged, and it costs nothing.

**Tests.** `a_run_that_fell_silent_is_not_taken_for_a_clone_of_the_next`. `two_runs_of_one_incarnation_are_both_ignored_until_one_stops` now also needs the report.

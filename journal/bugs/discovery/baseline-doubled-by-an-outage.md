# An outage of the store just after a restart doubled `fleet`'s baseline

> Area: discovery. Status: current. Result: From format 6 the history also records how far the lease clock is behind the date, whenever that changes by 2 s or more.

**Found by** the tests of discovery on real processes: 0.4/discovery-10.

**How it showed.** Ten instances restarted under new ids, and 4 s later the store was down for 20 s. `fleet` then said 10 of 20 back.

**Cause.** A newcomer replaces an instance whose lease ends within about a TTL. `fleet` measured that by dates, but leases do not age in an outage.

**Fix.** From format 6 the history also records how far the lease clock is behind the date, whenever that changes by 2 s or more. `DateRevisions` and `FindTime` give it, and `fleet` leaves out the time for which it grew.

**What would not do.** The dates alone cannot show an outage: a store that nobody writes to has the same gap.

**Cost.** A few bytes in the checkpoint for each outage. Like the dates, they are not in the state's hash. An instance that was added just before an outage can now pass for the replacement of one that died in it, as it would have without the outage.

**Tests.** `an_outage_of_the_store_parts_no_instance_from_its_replacement`, and `the_history_says_for_how_long_an_outage_kept_leases_from_ageing`.

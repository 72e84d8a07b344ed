# A worker that did not ask left its share without an owner

> Area: leases. Status: current. Result: A node notes which workers leave partitions free.

**Found by** reading the manual's caveats and the journal (`0.4/M20`, `0.4/J18`), and shown by a script over the JSON gateway.

**How it showed.** One of two workers kept its session and never called Assign, or was refused by a limit. Half of the partitions had no owner, without end. A tenant with room for less than a batch of 64 got none of it.

**Cause.** Shares were computed from the claims alone.

**Fix.** A node notes which workers leave partitions free. After 10 s of the lease clock without progress, another worker's call writes that claim again. A claim with an even version is *idle*: it keeps what it has, and is dealt nothing. Its worker's next call writes it once more, if its limits have room for every free partition. A batch is cut to what fits.

Taking overdue partitions without a mark would not do: the taker is then over its share, and is asked to release them. Deleting the claim would recall the idle worker's other partitions, and a refused worker would join again at once.

**Cost.** A worker that is cut off for over 10 s as it joins gets its share by a second move. Nobody is passed over before format 6, since an older node would never clear the mark.

**Left.** A worker that takes partitions and does no work on them looks healthy. Java's does that when it runs out of threads (`0.4/java-7`).

**Tests.** `a_worker_that_takes_nothing_is_passed_over_until_it_asks_again`, `a_worker_that_never_asks_leaves_no_partition_without_an_owner`. `a_worker_outlasts_a_tenants_limit_and_the_deletion_of_its_claim` demanded exactly one batch, and now demands that the limit is filled. The simulator marks workers at random.

# A Rust join that landed late stood in its elections

> Area: clients. Status: current. Result: The client watches the candidacies of an unanswered join for two minutes, and deletes any that turns up.

A repeat deleted the candidacies of the unanswered join only once, in its own write. If the join landed after that, its candidacy
stayed for a TTL. Nobody works under it, so the election had no leader from when its turn came. A start over etcd's API has no such case,
since its write names a lease that the client knows.

The watches cost nothing unless a join went unanswered. A copy that lands after two minutes, or after the instance has ended, still stays for a TTL.

**Test:** `library::attached::a_join_that_lands_late_takes_no_leadership_and_its_keys_return`.

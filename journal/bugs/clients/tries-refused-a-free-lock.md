# Pollers were all refused a free lock, and the libraries judged queues differently

> Area: clients. Status: current. Result: In all four libraries a try for a plain lock puts its key only if the queue is empty, in one transaction.

**Found by** the tests of the Java and Go libraries as real processes (`0.4/java-4`, `0.4/gorust-6`). With 32 clients trying in a loop, nobody got a released lock in 15 s.

**Cause.** Each try put a key and then deleted it, and took the key of another try for a holder's.

**Fix.** In all four libraries a try for a plain lock puts its key only if the queue is empty, in one transaction. A refused try writes nothing.

**Tests.** Each library has one whose name says that a refused try puts no key.

## Tries that must queue

**Found by** a check of that fix (`0.4/ports3-1`, `0.4/ports3-2`). Of 2,213 tries for a semaphore's one permit, 611 were refused though nobody held it. With a wait of 1 ms, 32 Java clients left a lock free for 10 s.

**Cause.** A key that had been refused stayed in line until its client deleted it, and meanwhile passed for a holder's.

**Fix.** A try now gives up by a transaction that deletes its key only if the keys that it waits for are still there. Otherwise it looks again, so a key that comes first always wins. For a permit or a read lock the node does that, when Turn has `gives_up`, which all four libraries set. Java does it itself for a plain lock. Both scripts now count no wrong refusal.

At first the transaction named the newest keys ahead. Those are leaving too, so tries for a full semaphore failed each other's deletions, and took 5 to 9 times as long (`0.4/fix8-3`). It now names the oldest (`tries_that_give_up_together_do_not_fail_each_other`), and Java's asks whether any key is older.

Reading the queue before the put was rejected: it needs the rules of sharing in each library, and does nothing for a try that waits. A pause before the refusal was too: it is right only while deletions are quick.

**Cost.** A refused try takes one more commit. A transaction names at most 127 keys ahead, so above that limit a release in the very same moment can still be missed. A node of 0.4.0 ignores the field.

**Tests.** `a_claim_is_given_up_only_while_it_still_waits`, `a_try_for_a_permit_is_refused_only_beside_one_that_wins`, and Java's `tryWithShortWaitIsRefusedOnlyBesideOneThatWins`. Python's part was checked by the find's script, and Go's only by its older tests.

## Two differences that a comparison of the sources found

| Library | Fault | Fix | Test |
|---|---|---|---|
| Rust | A waiter whose key had passed to another lease was told that it won | Its look at the queue checks the lease too | `a_waiter_does_not_win_with_a_key_that_has_passed_to_another_lease` |
| Python | It waited without `PlainKey` if the key without a lease was not the nearest | Its first look examines the whole queue | The scenario `plain key further ahead` |

# Pollers were all refused a free lock, and the libraries judged queues differently

**Found by** the tests of the Java and Go libraries as real processes (`0.4/java-4`, `0.4/gorust-6`). With 32 clients trying in a loop, nobody got a released lock in 15 s.

**Cause.** Each try put a key and then deleted it, and took the key of another try for a holder's.

**Fix.** In all four libraries a try for a plain lock puts its key only if the queue is empty, in one transaction. A refused try writes nothing.

**Not cured.** A try for a permit or a read lock, and one with a short wait, must still queue to learn its turn. Such tries can keep each other out.

**Tests.** Each library has one whose name says that a refused try puts no key.

## Two differences that a comparison of the sources found

| Library | Fault | Fix | Test |
|---|---|---|---|
| Rust | A waiter whose key had passed to another lease was told that it won | Its look at the queue checks the lease too | `a_waiter_does_not_win_with_a_key_that_has_passed_to_another_lease` |
| Python | It waited without `PlainKey` if the key without a lease was not the nearest | Its first look examines the whole queue | The scenario `plain key further ahead` |

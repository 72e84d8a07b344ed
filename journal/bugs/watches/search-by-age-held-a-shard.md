# One client's searches by age cost others their sessions

> Area: watches. Status: current. Result: Each node of the tree that the search enters counts against the read's 1,024 keys, and past that the read goes to a worker.

**Found by** the check of 0.4.0's streams, as `0.4/streams-2`.

**How it showed.** One connection kept 2,000 reads of "the last key created before a revision" in flight, over 500,000 keys with random names.
The sessions on its shard expired: 2 of 8.

**Cause.** That search was taken to be quick, and charged to no budget. It visits every leaf if names say nothing of ages. And a connection ran
all its confirmed reads in one turn, however long that took.

**Fix.** Each node of the tree that the search enters counts against the read's 1,024 keys, and past that the read goes to a worker. Finding the record
with the revision counts too, since it can visit as many. A connection's woken calls run for 1 ms, and the rest then wait for the shard's other work.

**Cost.** A waiter of etcd's recipes, in a shuffled queue of over about 10,000, reads on a worker. A reading of the clock for each call that is resumed.

**What is left.** The server's own Lock and Campaign calls search their queues on the shard, with only the limit on a turn.
Serializable reads run as they are read, which the 32 KiB of a turn's input bounds.

**Tests.** `a_search_by_age_is_left_for_later_if_names_say_nothing_of_ages`, `slow_calls_that_are_woken_together_take_a_turn_each_in_order`.

# One xDS request held up every other client

> Area: discovery. Status: current. Result: A response ends after 8,192 filtered instances, and the next goes on from there.

**Found by** the check of ports (`0.4/rights-8`).

**How it showed.** One stream asked for a service of 5,000 under 10,000 filtered names. The resolver grew by 1.3 GiB, and another client's change came after 22 s.

**Cause.** Every changed assignment was encoded at once, on the one thread, and filtered names share no encoding.

**Fix.** A response ends after 8,192 filtered instances, and the next goes on from there. A connection's streams take turns at that. Repeated tags count once. The script now shows 8 MiB, and no delay. A cap on what a stream may ask for would have refused requests within the stated limits.

**Cost.** A client with many filtered names of large services gets them in several responses.

**Test.** `many_filters_of_a_large_list_are_sent_a_few_at_a_time_and_none_starves`.

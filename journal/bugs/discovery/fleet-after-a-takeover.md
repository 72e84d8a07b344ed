# After a takeover, `fleet` said that all were back

> Area: discovery. Status: current. Result: A growth of more than the time that has passed is no standstill, and is not counted.

**Found by** a test of `fleet` across a takeover (0.4/clients6-11). 0.4.0 does not have it.

**How it showed.** Two of four instances died with the site. `fleet` said `2 of 2 back`, and exited with 0.

**Cause.** A successor's lease clock starts from zero, so its lag behind the date grew by the old cluster's whole running time. `fleet` took that for an outage in which no lease had aged, so any younger instance could have replaced a dead one.

**Fix.** A growth of more than the time that has passed is no standstill, and is not counted.

**Cost.** The takeover's own outage is not counted either, which errs towards reporting a loss.

**Test.** The last case of `an_outage_of_the_store_parts_no_instance_from_its_replacement`.

# A record that could get no watch never saw that its listing was gone

> Area: clients. Status: current. Result: A record also reads its keys while its view is stale.

**Found by** a test that used up a limit on watches, and then deleted the listings (0.4/clients6-10).

**Cause.** The registration read its keys only if its view differed from what it had written. A view without a watch never does.

**Fix.** It also reads them, once in each TTL, while the view is stale. That is after three TTLs. Other registrations already read their keys in each TTL.

**Test.** `a_record_that_can_get_no_watch_still_lists_itself_again`.

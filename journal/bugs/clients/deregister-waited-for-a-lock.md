# Rust's `deregister` left an instance listed while its session held a lock

> Area: clients. Status: current. Result: If the session has grants, the key is deleted first, and the session is revoked when they have been dropped.

**Found by** the check of the change to leaving (`0.4/locks3-2`), which had caused it.

**How it showed.** The call failed after 10 s, and the instance stayed listed for its whole TTL.

**Cause.** It removed its key only by closing the session, and a revocation now waits for every grant.

**Fix.** If the session has grants, the key is deleted first, and the session is revoked when they have been dropped.

**Test.** `deregistering_waits_for_no_lock_and_frees_none_under_its_holder`.

The same check found three tests that a release alone could now satisfy. They again require the revocation, or that closing ends the grants.

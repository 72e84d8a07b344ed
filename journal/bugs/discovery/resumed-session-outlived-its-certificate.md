# The resolver admitted an expired certificate again

> Area: discovery. Status: current. Result: The resolver resumes no TLS session.

**Found by** the check of guards and bad input (`0.4/rights-5`).

**How it showed.** A client that offered its last TLS session still got lists from the resolver and `fleet` 10 s after its certificate had expired.

**Cause.** Their listeners kept rustls's session cache, and a resumed session skips the verifier.

**Fix.** They resume no session, as nodes already did not. No other listener builds its own TLS settings.

**Cost.** Every connection makes a full handshake.

**Test.** `the_listeners_offer_tls_and_can_require_a_client_certificate` requires that no session is offered, in TLS 1.2 or 1.3.

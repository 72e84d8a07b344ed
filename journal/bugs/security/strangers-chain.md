# A stranger's chain cost up to 100 signature checks

> Area: security. Status: current. Result: Signatures are checked from the trusted authorities down.

**Found by** reading the journal (`0.4/J23`). A test with a counting verifier shows it: a line of 90 authorities of the stranger's own got 91 checks, all but one with keys of its choice, which may be RSA of 8,192 bits.

**Cause.** Like Go's, the search checked signatures from the leaf up, so it used each sent key before it knew that any trusted authority stood behind it.

**Fix.** The search and its order stay. But before a sent certificate is first tried as an issuer, signatures are checked from the trusted ones down, and only keys that this reaches are used. That stops after 12 certificates that name a known issuer and lack its signature. A real chain's checks are not repeated.

**Tried.** A limit of 4 refused 3 of the 3,000 random graphs of authorities that Go accepts. With 12 all cases agree with Go.

**Cost.** A chain with over 12 such certificates before its real ones is refused, where Go goes on. A stranger can still cause about a dozen checks with each of the authority's own keys of that name, and one for each real certificate that it has copied.

**Tests.** `a_strangers_chain_gets_a_few_checks_and_none_with_its_own_keys`, `a_real_chain_gets_one_check_for_each_certificate`, and `handshakes_end_as_they_do_in_go`, unchanged.

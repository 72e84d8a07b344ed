# Another local user steered the membership

> Area: security. Status: current. Result: A refusal counts only if its socket belongs to this user.

**Found by** the check of guards and bad input (`0.4/rights-7`).

**How it showed.** Without peer certificates, another user listened at a stopped member's URL and refused each greeting. The names in those refusals stopped elections, or changed the membership thousands of times.

**Cause.** The dialler believed a refusal before it checked whose socket it came from.

**Fix.** It checks first. A node that refuses closes its end at once, and a closed socket has no owner, so the check is on the listening socket.

**Left.** A peer that is trusted can still renew the hold on elections by naming a new lineage each time.

**Test.** `a_refusal_names_an_occupant_only_if_it_comes_from_this_user`.

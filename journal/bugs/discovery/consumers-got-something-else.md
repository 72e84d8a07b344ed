# HAProxy, Envoy, unbound and templates got something else than was meant

> Area: discovery. Status: current. Result: Ambiguous election prefixes are refused, among other fixes.

**Found by** the tests of discovery with real consumers (0.4/discovery-5, 0.4/discovery-6, 0.4/discovery-13, 0.4/discovery-14, 0.4/discovery-18, 0.4/discovery-19, 0.4/discovery-21, 0.4/discovery-22, 0.4/discovery-24, 0.4/discovery-27, 0.4/clients5-6), those of the Go library (0.4/gorust-5) and a reading of the manual's caveats (0.4/M30).

| How it showed | Cause | Fix |
|---|---|---|
| `ledger.leader` was `/test/ledger`'s while `/prod/ledger` had none | The first prefix with a list of that name answered | A second prefix is refused. An election without candidates has no key, so nothing could say which was meant |
| Go's resolver called a drained instance whose registration had ended | A drain names an id, and the hold knew only addresses | It remembers each address's id |
| A mistyped filter in a template admitted every instance | An undefined option passed for a missing one. `join` and `tojson` took undefined values | Options, `join`, `tojson` and `urlencode` refuse them |
| Weights of 99 and 1 got equal traffic from HAProxy | It divides an SRV weight by 256 | Weights that differ are multiplied by a whole number, up to 65535 |
| HAProxy kept a drained last instance for 32 s, and dropped all 32 s after the resolver went down | Its `hold` times are all 30 s | The documented lines set them. Measured: 4 s, and not within 45 s |
| A resolver whose clock was behind could send an xDS client an older list | Versions were times | They are revisions, which the state file keeps |
| Envoy waited 15 s at its start | A new cluster waits for a list that was already sent for another | That list is sent again |
| One name made Envoy reject all clusters | It parses names that begin with `xdstp:` | They are left out |
| Envoy lost a list that the resolver might no longer read | The name left the set of clusters | It stays for a client that may have it. A new client would wait 15 s for it |
| Unbound found no SRV records of host names, or of a name with a dot | A CNAME hid them. The parent name was NXDOMAIN | `_NAME._tcp` has no CNAME, and a parent has no records |
| Prometheus could not scrape an IPv6 instance with no port | Its target had no brackets | It has them |
| Another account's state file, or one damaged in its first line, stopped the start | Both passed for a file of something else | The owner is looked at if opening fails, and the start of the JSON also identifies the file |

**Not changed.** A resolver whose user is deleted keeps its lists, as stale (0.4/discovery-18). The store gives one error for a deleted user and a wrong password, so dropping them would stop all traffic at each change of password. The page promised otherwise, and now says to take the roles away first, which drops the lists at once.

**Cost.** A resolver with two prefixes of elections no longer starts. With the new lines, HAProxy drops its list 4 s after SERVFAIL, and not 32 s. A negative DNS answer looks through the names.

**Left.** The age of a saved list still relies on the machine's clock, which is all that a machine has after a reboot without the store. `NAME.service` of host names is still an alias, which can hide its SRV records. `selectattr` and `rejectattr` take a mistyped attribute for a missing one, which is how they test for a port.

**Tests.** `xds::tests`, `dns::tests`, `http::api::tests` and `state_file::tests`; `resolver.rs` and `render.rs` among the tests of processes; `TestADrainEndsTheHoldOfAnInstanceThatHasNoRecordLeft`. HAProxy's `hold` lines have none, since only time tells them apart.

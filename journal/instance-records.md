# Instance records, health checks and drains

> Area: discovery. Status: current. Result: An instance has a record with its health, and a drain outlasts restarts.

## Problem

A registration proved only that `register` ran: a stopped PostgreSQL was still listed after 60 s. An instance had one opaque value, so there was nowhere to put a site, a weight, tags or a state.

Two constraints shaped the design. Programs built with d0e4c37 must keep working, and a bare registration is on the path of a blip, so it may cost nothing more.

## Where the record lives

| Option | Result |
|---|---|
| JSON in `/services/SERVICE/ID` | The released Go resolver reads `Addr` from JSON, but the released Rust library hands the value to the program, which dials it. Both would use a failing instance |
| The address, then an empty value while failing | Go skips it, but Rust lists an instance with an empty address |
| Records below `/services/` under a reserved name | Existing permissions would cover it, but whoever follows the whole prefix would see JSON |
| **A second key, and a listing that exists only while up** | Chosen. Old libraries, the recipes and etcdctl agree with new readers. It costs a second key and new permissions, only for instances that use it |

These were judged from the released source, not measured. `tests/go/discovery` runs the released Go module and the released `discover` against the choice.

One gap cannot be closed from this side: the released Go resolver holds its list when most of it vanishes, whatever the cause. The new one opens views of the records and drains only while it holds addresses, so that a plain target keeps its one watch. A first draft brought an earlier drained instance back for the round trip that those views take; it now adds nothing back until they have answered.

## Drains

A drain must outlast the instance's lease, so it is a key of its own, and the instance must look at it before it lists itself. Honouring it only in readers would leave old readers calling the instance.

A bare registration could check it with one more comparison. But that needs permission to read `/drains/`, which existing roles lack, so each of their starts would begin with a refused call. Bare registrations therefore send what they always did, and `drain` refuses them with the remedy. A record in a plan adds the comparison, and watches the drain only while drained: `drain` deletes the listing itself, which the instance already watches.

One `register` on one node, counted by the node's metrics: a bare address made one grant, one transaction and one watch stream, both with d0e4c37 and now.

## Health

`register_record` compares the three keys with what they should be, and writes the difference on the condition that none has changed. The existing registration could not be reused, since it puts only over keys older than its session, and so cannot update a value.

A rejected write ends the session. Keeping it would leave a failing instance listed.

At first, an instance that had never passed turned to failing after `fall` checks. Resolvers never hold a failing instance, so after a power cut a service that took over 8 s to boot got an empty list. It now stays starting.

Checks run on the thread that renews the session, not the one that prints. Otherwise a stalled log reader would stop the checks and keep the listing.

Definitions are TOML, read by serde into the struct that clap fills. YAML would have matched the node's file, but its parser here has no serde support, and it turns a tag such as `007` into a number.

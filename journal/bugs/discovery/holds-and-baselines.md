# Lists mixed revisions, and holds and baselines counted the wrong instances

> Area: discovery. Status: current. Result: There were three rules for who is missing, and now there is one: `resolver/src/succession.rs`, a pure function of arrivals and departures.

**Found by** the tests of discovery on real processes (0.4/discovery-1, 0.4/discovery-2, 0.4/discovery-4, 0.4/discovery-7, 0.4/discovery-8, 0.4/discovery-9, 0.4/discovery-11, 0.4/discovery-12, 0.4/discovery-23, 0.4/discovery-25), a trial of the fleet's page (0.4/page-1, 0.4/page-4) and a reading of the manual's caveats (0.4/M11, 0.4/M30).

| How it showed | Cause |
|---|---|
| After a cut, lists by site or tag were short or empty, for a moment or for a whole hold | The resolver kept listings, records and drains in three views, and published them at whatever revisions they had |
| A service that stopped cleanly was given out for five minutes. An old file revived retired addresses | A hold knew that a key was gone, but neither when nor why |
| One flapping or early instance ended a hold. Nine quick returns of ten left all ten dead addresses held | The hold counted newcomers, and forgot them and the vanished at the wrong moments |
| An address was held for nearly twice `--hold` | A service was looked at again only when its whole hold ended |
| A `render` that started listed retired, drained or failed servers | It took the revision with the most listings for the former list |
| `fleet` doubled its baseline after two quick restarts, and missed a crash in a rolling restart | It paired arrivals with departures by time alone, and let an instance replace only those whose leases it outlived |

**Fix.** There were three rules for who is missing, and now there is one: `resolver/src/succession.rs`, a pure function of arrivals and departures. The hold and `fleet` both use it. The resolver follows its three prefixes on one stream, and applies only whole revisions that all have reached. It asks the store for the cause of each deletion. After a gap, it and `render` replay the history through the same code as live changes, with the reader that `fleet` had.

**What failed.** The first version gave the mirror of three ranges a client with a stream for each watch, and panicked at its start.

**Cost.** A batch with a deletion takes one more read, and a change waits for a notice of progress on the quiet prefixes. In one run each of `bench-resolver.py … blip`, with everything on two cores of a busy machine, the lag at p99 was 383 ms against 134 ms before, in 84 MiB against 71. A service that a UPS shuts down cleanly is no longer held, nor an etcd client that revokes its lease in order to register again. The hold does not know TTLs, so an instance that was added within a minute before others vanish takes the place of one of them.

**Left.** A `fleet` that starts after the event still takes an instance that was added just before a crash for a replacement (0.4/page-4): the history has no renewals, so it is the same as that of a restart.

**Tests.** The property test in `succession.rs`; the stories in `hold.rs` and `fleet/src/tests.rs`; `resolver::outages`, which also takes `fleet` and a filtered list through a rolling restart and two blips; and `render::a_start_holds_the_servers_that_vanished_and_not_those_that_were_retired`. Three older tests deleted keys to imitate a power cut, and now let them expire. The checker that had tested discovery under faults ran again for 200 s, with 17 faults of nodes and resolvers and 50,309 answers, and found nothing.

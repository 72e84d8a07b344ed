# Service discovery: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [An outage of the store just after a restart doubled `fleet`'s baseline](baseline-doubled-by-an-outage.md) | From format 6 the history also records how far the lease clock is behind the date, whenever that changes by 2 s or more | current |
| [Health checks misjudged services or left processes, and a reload killed workers](checks-and-commands-misjudged.md) | Only an HTTP check's status counts, and SIGHUP goes to the first process | current |
| [Consul's keys had no limit, and its API changed the resolver's other answers](consul-keys-and-headers.md) | A prefix of over 32 MiB is refused, readiness does not wait for keys, and only Consul's listener spells headers in title case | current |
| [HAProxy, Envoy, unbound and templates got something else than was meant](consumers-got-something-else.md) | Ambiguous election prefixes are refused, among other fixes | current |
| [A cut longer than `--hold` emptied a live service's list](cut-emptied-a-list.md) | Dates still say who vanished together | current |
| [A resolver whose user was deleted kept its lists](deleted-user-kept-its-lists.md) | A login that shows the user's former token learns that the user is gone | current |
| [What was left of the bugs in discovery and `fleet`](discovery-remainders.md) | Lists which of the remaining bugs were fixed, and why the others stay | current |
| [One GET ended the resolver](duration-that-panicked.md) | All of them use `tidewater_host::parse_duration` | current |
| [After a takeover, `fleet` said that all were back](fleet-after-a-takeover.md) | A growth of more than the time that has passed is no standstill, and is not counted | current |
| [`fleet` misread blocked elections, and showed false outages](fleet-misread-elections-and-nodes.md) | Blocked elections and crashes are told apart; accidental clean stops are not | current |
| [A hold that began before a cut ended as the cut healed](hold-ended-as-a-cut-healed.md) | A preserved list gets its full time again when the store returns | current |
| [A resolver's restart dropped held instances after a compaction or an upgrade](holds-across-a-compaction.md) | An instance from the state file does not count as an arrival | current |
| [The new rule for holds emptied a list, ended a hold and froze a file](holds-after-the-new-rule.md) | Without records, every deletion counts as vanishing | current |
| [Lists mixed revisions, and holds and baselines counted the wrong instances](holds-and-baselines.md) | There were three rules for who is missing, and now there is one: `resolver/src/succession.rs`, a pure function of arrivals and departures | current |
| [Holds ended at a takeover, began after a cut, or ran over](holds-at-a-takeover-or-a-cut.md) | Retained lists survive a takeover | current |
| [History without dates passed for crashes of the present](holds-from-undated-history.md) | The replay begins after the undated changes at its start, as if they were compacted | current |
| [`register` cut a server's stop short](register-cut-a-stop-short.md) | The rest of the job gets 30 s after its first process has died | current |
| [`register` never stopped a script that had a trap](register-never-stopped-a-script.md) | Only SIGHUP goes to the first process alone | current |
| [The resolver admitted an expired certificate again](resumed-session-outlived-its-certificate.md) | The resolver resumes no TLS session | current |
| [A full or stalled log ended or froze the commands that run as services](services-waited-for-their-output.md) | `register`, `resolver`, `render --watch`, `fleet --http` and `backup --follow` hand both outputs to the node's log writer, which has a thread of its own and drops what it cannot write | current |
| [Refusing a template's undeclared names on loading](undeclared-names-in-templates.md) | MiniJinja's analysis refuses sound templates and misses mistyped attributes, so 0.4/fix18-6 stays open | rejected |
| [One xDS request held up every other client](xds-request-held-the-resolver.md) | A response ends after 8,192 filtered instances, and the next goes on from there | current |

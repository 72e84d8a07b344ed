# History and watches: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [What an instance costs a shard: deliveries and lists](../deliveries.md) | Brings an instance's 4.5 ms on a shard closer to the floor of 2.2 | current |
| [Fan-out, and what else stood between the blip and 50 ms](../fan-out.md) | Finds what made up the baseline's ready p99 of 2,900 ms | current |
| [History as part of a node's health](../history-health.md) | Readiness, promotion and removal wait for a node's history | current |
| [Reading history costs what it delivers](../history-reads.md) | A read of history costs about what it delivers | current |
| [History's threads, larger chunks, and a larger expiry window](../history-threads.md) | History gets threads of its own, and the expiry window grows with the fleet | current |
| [History: key-indexed segments, not an LSM](../history.md) | History is immutable segments indexed by key, so compaction is an unlink | current |
| [One large event and many watchers](../large-events.md) | Streams share one encoded copy of a large event | current |
| [Sharing encoded lists](../lists.md) | A node keeps encoded lists, and encodes only what has changed | current |
| [Events that ride on renewals](../patient-streams.md) | An event waits for a renewal's answer if its client asks, or while CPU or link is short. That halves an instance's writes and packets in a blip | current |
| [A quiet watch resumes without a notice](../quiet-spans.md) | Nodes log how far each stock client's watch has been quiet, so it resumes behind compaction with no empty response, but for one case | current |
| [Times and causes of changes](../times-and-causes.md) | The leader dates each entry, and the state records why each key went | current |
| [What a watch tells its client about its place](../watch-positions.md) | Reply headers are chosen so that each stock client resumes without a gap | current |

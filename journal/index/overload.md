# Overload and memory: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A slow voter's own lag must not stop its clients' writes](../a-slow-voters-writes.md) | Beside a large fleet, credit comes back once the leader has applied a write. A follower 1.5 s behind acknowledged 40,000 of 40,000 puts, and 2,896 before | current |
| [Which overload mechanisms earn their place](../ablation.md) | Took each overload mechanism out in the storm model, to find those that a scenario needs | superseded |
| [Admission](../admission.md) | Work waits where it is cheapest to keep; see one design for overload | superseded |
| [One greedy client and a bystander](../bad-neighbours.md) | Measures what one greedy client costs a bystander | current |
| [Why a full link collapsed, and what stops it](../collapse.md) | Explains why three voters with full links never recovered | current |
| [Write credit must not take an expiry for a flood](../credit-in-an-expiry.md) | A large fleet's windows tolerate more delay, and one slow voter cannot set a rate below what its restart needs | current |
| [What a node does when its network is full](../full-network.md) | A node times the queue on its link; see one design for overload | superseded |
| [Distance and jitter are not overload](../longer-paths.md) | Discounting a level delay was removed, since a full queue that drops packets is level too | rejected |
| [One memory budget](../memory.md) | All buffers for clients draw on one budget | current |
| [Newcomers that wait longer between dials](../newcomers-that-wait-longer.md) | Not adopted. A newcomer that waits up to 40 s between dials quietens a collapsed link, but starts few more clients, and can sleep on for 30 s once the link is sound | current |
| [One window for a handshake and its start](../one-window.md) | A client waits before its handshake, in one line, and the window is back 3 s after a shortage, not 18 | current |
| [The overload rules of 0.5.0](../overload-rules-of-0.5.0.md) | Every threshold of admission, event delay, shedding, credit and memory, as released. One window and placement have replaced those of admission and shedding | superseded |
| [One design for overload](../overload.md) | Three queueing delays decide when events, new clients and writes wait | current |
| [Past saturation at 0.6.0](../past-saturation-at-0.6.0.md) | Goodput holds to four times capacity, and a crowd costs our clients no session. Ten times capacity, etcd's client on weak links, the drill's recovery and the count of tuned numbers miss their targets | current |
| [Past saturation, and on one machine, after admission, placement and longer leases](../past-saturation-with-one-window.md) | Goodput holds to four times capacity and our clients lose few sessions. Ten times capacity still collapses, and etcd's client still loses sessions on weak links | current |
| [One rule for placing clients](../placement.md) | Lines follow each node's pace, from one budget. A sick node stops by permit, but a link that collapses still costs stock clients' sessions | current |
| [A line before an idle shard](../reopening-admission.md) | An idle shard with a line before it opens places quickly. One window has replaced it | superseded |
| [Sending clients away from a node that cannot serve](../shedding.md) | A node that cannot answer promptly sends its clients elsewhere | superseded |
| [Slow nodes, among five or sixty](../slow-nodes.md) | A node that is slower than most leaves newcomers to the others, and running clients move only where they are served late. A starved voter's p99 falls by over a third. Ten times the load still collapses | current |
| [Storms with memory or history short](../storms-short-of-memory-or-history.md) | The storm model limits memory and history too, and found no bug | current |
| [Limits for tenants](../tenants.md) | Users and prefixes have limits, and sessions have a reserve beyond the quota | current |
| [Counting the tuned numbers of `flow`](../tuned-numbers.md) | `flow` has 109, from 117. The aim of 59 is missed, and needs memory, credit and sealing redesigned | current |
| [Watches that fall behind slow the writers](../watches-slow-writers.md) | Under Kubernetes' overload, the p99 of events falls from 9.6 s to 0.6 s | current |
| [Write credit](../write-credit.md) | One credit, returned at apply, replaces six limits on writes | current |

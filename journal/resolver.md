# A resolver for programs that link no client

> Area: discovery. Status: current. Result: A client of the store answers DNS and HTTP from memory, also in an outage.

## The problem

Only a program with our library could find a service. curl, HAProxy and Prometheus found nothing, and CoreDNS's etcd plugin fails on the `host:port` values that the docs teach. A plain bridge would also make a power cut worse: leases expire before machines have booted, so it would tell every load balancer that every service is empty.

## Decisions

Only the encoding of records was decided by measuring. The other alternatives were rejected by reasoning, and were not built.

**Save the answered lists, not the views.** The client already has a view file. But during a hold the views are empty, so a resolver that restarted then would answer "empty". That file is also refused when it is from the future, and clocks are often behind after a power cut.

**Count vanished instances, and let each newcomer cancel one.** Comparing one revision with the next misses leases that expire over several seconds. Counting all of a minute's departures holds dead addresses in a fast rolling deployment. Comparing with a recent peak counts drained instances as lost. The price of the chosen rule is that a clean stop of a service's only instance is held too, since a watch does not say why a key was deleted.

**Views name their changed keys** (`View::advance`). `CatalogView` parses every record at each change, which is 80,000 values here.

**hickory-proto, without hickory-server.** hickory parses queries and encodes every part of an answer. The resolver copies encoded records into the message itself, so that it encodes each only once, and can leave TC clear when only additional records, or records beyond TCP's 64 KiB, were left out.

**DNS finds only lower-case names.** Folding case would let a tenant who may write `/services/API/` take the traffic of `api`.

## Wrong guesses

- The first version encoded a whole list at the first query after a change. For one service of 40,000 instances that took 111 ms, on the threads that answer every name. With that service changing about 50 times a second and taking a tenth of the queries, the resolver answered 686 queries a second. Encoding each record when an answer first includes it gave 72,642, and the slowest answer fell from 210 ms to 15 ms.
- DNS over TLS did not work with dig at first. The server now confirms the ALPN name `dot`, and the test gives dig `+tls-ca`. The two were changed together, so which one was needed is not known.
- Only an instance that was up freed its address from the hold. One that returned under a new id and was drained still got traffic under the old id. Now a failing or drained one frees it too.

## First figures

`scripts/bench-resolver.py`: 800 services of 50 instances, each with a listing and a record. Each answer has 50 records (859 bytes for A, 3,709 for SRV). The build was a release build without link-time optimisation. The machine was a 32-core AMD EPYC at a load average of 99, so no core was free of other work. dnsperf and a store of one node shared what the resolver left of three cores. Each column is one run.

| | Target | Resolver on two cores | On one core |
|---|---|---|---|
| A queries a second | 100,000 on two cores | 104,507 | 68,588 |
| SRV queries a second | | 88,110 | 78,262 |
| CPU for a query, A and SRV | 20 µs | 12.8 and 15.4 µs | 13.3 and 12.0 µs |
| Peak memory, with one list for Prometheus | 200 MiB | 118 MiB | 86 MiB |
| From the start to an answer from the file | 0.5 s | 0.05 s | 0.04 s |
| From sending a write to a waiting client's answer, p99 | 250 ms in a blip | 35 ms | 35 ms |

No query was lost. The rates are noisy: an earlier two-core run, at a load average of 140, gave 76,491 A queries a second. So the target is not yet shown to hold. A query costs about the same whatever its size, which suggests that the two system calls dominate; `recvmmsg` and a socket for each thread are the next things to try.

The lag is not that of a blip: the script moves 50 instances at a time, about 1,800 a second, on a store with no other load. 20 ms of it is the batching of changes. CoreDNS was not measured.

Tried once, outside the gate: HAProxy 2.6 took all of 250 servers over UDP and over `tcp@`; 900 waiting HTTP clients had a change in 72 ms; of 20 clients that asked for 40,000 targets and did not read, 12 got 503. libFuzzer ran for a minute on each target (2.6 million DNS queries, 5.0 million requests, 0.8 million state files) before the change of encoding, and found nothing.

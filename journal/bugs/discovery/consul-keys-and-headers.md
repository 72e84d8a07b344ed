# Consul's keys had no limit, and its API changed the resolver's other answers

> Area: discovery. Status: current. Result: A prefix of over 32 MiB is refused, readiness does not wait for keys, and only Consul's listener spells headers in title case.

**Found by** reading the code, and by running Traefik, Prometheus and consul-template over TLS, with the resolver behind an edge, through a killed leader, a killed edge and a power cut of 20 s.

## A prefix could take all the memory

Whoever could write under a `--consul-kv` prefix could grow every resolver until it was killed, and DNS with it. Only one answer had a limit.

The limit of 32 MiB is now the prefix's, which bounds an answer too. Past it the copy is dropped, and its keys get 403 with the reason. Keeping the old copy would give wrong values, and a part would pass for the whole. Traefik keeps its routes on an error.

A listing is read whole, so the prefix is first measured page by page. That reads a prefix twice at the start. One that is too large is measured again after a pause that doubles from 3 s to a minute. A view that lists again after a compaction does not measure first, and may hold more for that moment.

With 300 values of 1 MB under the prefix, a resolver's peak memory was 344 MiB without the limit, in one run of a build with assertions. Measuring with the library's scan made that worse, at 563 to 589 MiB, since its first page has 500 keys. Pages now start at 8 keys, and grow to 128 only while they are small. The peak is 61 MiB for a resolver that starts then, and 91 MiB for one that saw the prefix grow.

**Test.** `a_prefix_past_its_limit_is_refused_until_it_has_shrunk`.

## A resolver with saved lists said that it was not ready

Keys are not saved. So after a restart in an outage, `--consul-kv` made `/v1/status` give 503, and a load balancer would have taken away the resolvers whose saved lists were needed. Keys no longer count towards readiness. Their prefix still shows its error, and `TidewaterResolverNotAnswering` still fires.

**Test.** `a_resolver_with_saved_lists_is_ready_without_its_keys`.

## Headers changed their spelling

Scripts search Consul's answers for `X-Consul-Index`, so headers were put in title case, but on every listener. A script that searched 0.5.0's answers for `tidewater-age` would have found nothing. Only Consul's listener now has title case.

**Test.** `headers_are_spelt_as_in_consul_only_on_its_listener`.

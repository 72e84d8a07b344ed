# Service discovery: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Consul's read API in the resolver](../consul-api.md) | Traefik, Prometheus and consul-template run unchanged through a killed leader and a power cut, on an index that is made from the store's revision | current |
| [Counting the fleet against a baseline](../fleet.md) | `tidewater fleet` takes its baseline from the store's history | current |
| [Instance records, health checks and drains](../instance-records.md) | An instance has a record with its health, and a drain outlasts restarts | current |
| [Templates](../render.md) | All templates read one revision, and files are checked before they are replaced | current |
| [A resolver for programs that link no client](../resolver.md) | A client of the store answers DNS and HTTP from memory, also in an outage | current |
| [xDS](../xds.md) | The resolver pushes lists to Envoy and gRPC | current |

# The nginx file missed a service, and the HAProxy file lengthened an outage (clients-61, clients-64)

> Area: operations. Status: current. Result: nginx routes the service, and HAProxy checks a dead node ten times a second.

**Found by** the check of the clients and connectors, through the shipped files.

**clients-61.** Behind nginx, `watch --since` waited for good, and `history`, `get --at` and `limit set` failed. The pattern for gRPC lacked `tidewaterpb`, so those calls went on as HTTP/1.1. It has it now, and `the_shipped_nginx_file_passes_every_method_as_grpc` checks every method against it.

**clients-64.** HAProxy turned an outage of 3.4 s into one of 5 s, and holders stopped. It used a node again only after two checks, a second apart. It now checks a node that is down ten times a second, and uses it after one success: an outage of 3.57 s ended at the proxy after 3.70 s. That costs those checks. It has no test, since a crowded machine cannot assert such a margin.

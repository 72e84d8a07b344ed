# Silent connections kept probes and peers out

**Found by** the check of guards and bad input (`0.4/rights-4`, `0.4/rights-6`).

**How it showed.** 256 silent connections to the monitoring port failed `/livez` for a minute. 3,000 to each peer port kept a connected cluster without a leader.

**Cause.** Those listeners, and the lobby, had a few places, and each connection kept its place until it timed out. Everyone else waited behind them in the listen queue.

**Fix.** All three share `tidewater_dial::Places`. While every place is taken, a host that is silent in over a quarter of them loses its oldest, once that has had 25 ms.
At first a connection could lose its place until it had been answered. The check of this change then lost a third of 48 simultaneous probes from one host (`0.4/ports3-3`). Now its first byte secures the place.

Dropping the oldest of any host was not built. Hundreds of distant replicas that dial together would push each other out before any had finished.

**Left.** Silent connections from four hosts or more, evenly mixed, still hold a listener. So do connections that send a few bytes and stop.

**Tests.** `silent_connections_do_not_keep_probes_from_the_monitoring_port` and `silent_connections_do_not_keep_peers_from_the_peer_port`.

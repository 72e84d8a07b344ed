# Silent connections kept probes and peers out

**Found by** the check of guards and bad input (`0.4/rights-4`, `0.4/rights-6`).

**How it showed.** 256 silent connections to the monitoring port failed `/livez` for a minute. 3,000 to each peer port kept a connected cluster without a leader.

**Cause.** Those listeners, and the lobby, had a few places, and each connection kept its place until it timed out. Everyone else waited behind them in the listen queue.

**Fix.** All three share `tidewater_dial::Places`. While every place is taken, a host with over a quarter of them loses its oldest, once that has had 25 ms.

Dropping the oldest of any host was not built. Hundreds of distant replicas that dial together would push each other out before any had finished.

**Left.** Silent connections from four hosts or more, evenly mixed, still hold a listener. A peer that shares its address with a flood has only 25 ms for its greeting.

**Tests.** `silent_connections_do_not_keep_probes_from_the_monitoring_port` and `silent_connections_do_not_keep_peers_from_the_peer_port`.

# Silent connections kept probes and peers out

> Area: security. Status: current. Result: All three share `tidewater_dial::Places`.

**Found by** the check of guards and bad input (`0.4/rights-4`, `0.4/rights-6`).

**How it showed.** 256 silent connections to the monitoring port failed `/livez` for a minute. 3,000 to each peer port kept a connected cluster without a leader.

**Cause.** Those listeners, and the lobby, had a few places, and each connection kept its place until it timed out. Everyone else waited behind them in the listen queue.

**Fix.** All three share `tidewater_dial::Places`. While every place is taken, a host that is silent in over a quarter of them loses its oldest, once that has had 25 ms.
At first a connection could lose its place until it had been answered. The check of this change then lost a third of 48 simultaneous probes from one host (`0.4/ports3-3`). Now its first byte secures the place.

Silent connections from four hosts or more still held a listener. Now the oldest silent one of any host goes too, after 100 ms. A crowd of real peers does not push its own members out, since each speaks as soon as it has connected. The search also goes on if the chosen one speaks meanwhile, where it used to wait for any place to end.

**Left.** Connections that send a few bytes and stop hold their places until they time out. Dropping those was the first version, which failed as above: until it has finished, a real probe or handshake on a slow path has sent the same bytes. `tests/known-bugs/stalled_connections_hold_a_port.py` shows it, and its control is the case of many hosts.

**Tests.** `silent_connections_do_not_keep_probes_from_the_monitoring_port`, `silent_connections_do_not_keep_peers_from_the_peer_port` and `silent_connections_from_many_hosts_make_room_in_turn`.

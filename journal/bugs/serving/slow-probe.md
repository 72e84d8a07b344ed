# A starting node left a slow probe unanswered

> Area: serving. Status: current. Result: A silent connection is looked at again when it speaks.

**Found by** `tls::a_starting_node_answers_probes_in_tls_and_keeps_grpc_waiting`, which hung once on a crowded machine.

While a node starts, it answers probes and leaves other connections for its front end. One that said nothing for 250 ms was taken for
no probe, so `/livez` from a busy prober hung until the start was over, and could have had the node restarted. Such a connection is now
looked at again when it speaks. That costs a look at each silent connection four times a second, during the start.

**Test:** `serve::a_starting_node_answers_a_probe_that_is_slow_to_speak`.

# A pipeline that was longer than the receive buffer landed late

> Area: serving. Status: current. Result: A socket that holds 32 KiB after a pause may have been full.

**Found by** a tester's script on real processes (`0.4/load3-2`).

**How it showed.** A client sent 40 puts of 8 kB to a paused follower, gave up, and wrote the keys elsewhere. When the follower resumed, 24 keys got their old values.

**Cause.** Only the bytes in the node's receive buffer counted as having waited out the pause. The rest was in the client's kernel, and was dated as new.

**Fix.** A socket that holds 32 KiB after a pause may have been full. Another 4 MiB then count as old, which is Linux's largest send buffer by default. If the socket empties first, so does what comes within a second, since the rest takes a round trip to follow.

**Cost.** A client that had sent that much and is still there has its writes refused for that much longer.

**Left.** A larger send buffer, or a retransmission that takes over a second, is a delay between client and node, which no node can see.

**Test.** `what_a_full_socket_had_left_at_the_client_counts_as_delayed_too`.

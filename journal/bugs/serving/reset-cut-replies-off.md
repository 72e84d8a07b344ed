# A reset cut off the replies of writes that had been applied

> Area: serving. Status: current. Result: A connection that ends in good order discards its input until the client closes, or until 0.5 s after everything has been acknowledged, for 20 s at most (`front/connection/parting.rs`).

**Found by** a tester's scripts on a narrow link. 20 of 20 deletions lost the end of their reply after a JSON request whose last chunk
came late (0.4/streams-5), and 3 of 5 at a clean stop (0.4/streams-6).

**Cause.** The node closed a socket once the reply was in the kernel. A closed socket answers any input, such as that chunk or a window
update, with a reset, which discards what it had yet to deliver.

**Fix.** A connection that ends in good order discards its input until the client closes, or until 0.5 s after everything has been
acknowledged, for 20 s at most (`front/connection/parting.rs`). Neither script now loses a reply.

**Cost.** A client that does not close its end makes a clean stop 0.5 s longer. A stopping node still waits for only 2 s in all, so a
reply that needs longer is still cut off.

**Tests.** Those in `tests/go/front/parting_test.go`.

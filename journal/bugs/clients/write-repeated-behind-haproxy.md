# A write was applied twice behind HAProxy

> Area: clients. Status: current. Result: The file uses `mode tcp`, which protects every client.

**Found by** a tester's load of puts through the shipped `haproxy.cfg` while nodes were killed (rust-16).

**How it showed.** A few keys a run had version 2, and their puts had returned `Ok`.

**Cause.** In `mode http`, HAProxy resets a stream with `REFUSED_STREAM` when the node's connection ends before the reply, though it has passed the request on. HTTP/2 says that such a stream was never processed, so the Rust client sent the write again. grpc-go does the same by itself.

**Fix.** The file uses `mode tcp`, which protects every client. It still ends TLS, so certificates stay as they are. The Rust client takes `REFUSED_STREAM` for an unknown outcome, which protects it behind an old copy of the file. A node sends that code only past its limit on streams, which the client keeps to.

**Cost.** Each client has a connection of its own from HAProxy to one node.

**Test.** `a_write_of_unknown_outcome_is_sent_once` in `crates/client/tests/retries.rs`, and `tests/compat/run proxies` for the file.

# An HPACK decoder of our own

> Area: serving. Status: current. Result: The server decodes headers itself, without h2's private decoder.

**Problem.** The server decoded headers with h2's private decoder, reached through its `unstable` feature. Any release may
change what that exposes, so h2 was pinned at `=0.4.21`, and the Rust client could take none of its fixes. The feature also
turned on an assertion that failed clients in debug builds, which needed a profile override.

| Option | Verdict |
|---|---|
| loona-hpack, httlib-hpack | Not measured. [An earlier reading](http2.md) found that one builds its Huffman table for every string, and the other allocates every field |
| Write one | Chosen. About 450 lines, with the RFC's two tables |

- The dynamic table holds parsed fields, so an indexed header costs a clone.
- HPACK's Huffman code is canonical, so the source lists only the symbols by length. A table of 13 bits, two symbols at a
  time, is computed at compile time. Longer codes walk the list.
- Strings are decoded on the stack. h2 gave each connection a buffer of 4 KiB, and copied each block.

Nanoseconds to turn one block into a request: medians of 101 alternating batches of 200, with LTO and jemalloc, on one core
of a busy machine.

| Block | h2 0.4.21 | Ours |
|---|---|---|
| A gRPC connection's first, with a new decoder | 2,006 | 1,494 |
| Nine indexed fields and a literal `grpc-timeout` | 934 | 615 |
| A `grpc-timeout` that enters a full table | 502 | 338 |
| A literal path and a token of 72 characters | 1,124 | 771 |
| A token of 600 characters | 2,464 | 1,960 |
| 4,000 bytes above 127, which have the longest codes | 46,211 | 38,390 |

**Checks.** Both decoders took the same 1.96 million blocks, most of them damaged, and gave the same request or the same error for
each. `crates/http2/tests/http2/hpack.rs` keeps such a comparison through h2's public API, with eviction, every index, long codes and
the exact limits. h2spec passes, and 3 million runs of the guided fuzzer found nothing.

**Differences.** They need a block of 16 KiB or more that is also malformed. h2 left forbidden fields out of the size, and ours
counts them. Ours does not look for faults past 16 KiB. So the request may be refused in another way: 431, a reset or GOAWAY.

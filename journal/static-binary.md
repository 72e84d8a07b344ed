# A static binary: glibc or musl

> Area: operations. Status: current. Result: The release links glibc statically, not musl.

The release's binary needed the builder's glibc, so it ran on no older system and in no empty image. Both ways of linking
were built from `d7a12e6`, without LTO and with jemalloc: `--target x86_64-unknown-linux-musl`, and
`-C target-feature=+crt-static` on the last crate only. Neither needs a change of code.

The machine was shared and had no instruction counters, and Valgrind 3.19 crashes in rustix's search for the vDSO. So three
lone nodes ran on one core, each request went to all three in random order, and the figures are their threads' CPU time, in
microseconds for one gateway request. Compare only within a row. A first try, with the nodes run in turn, was all noise.

| Request | Dynamic glibc | Static glibc | musl |
|---|---|---|---|
| A transaction of 100 puts | 2,142 | 2,226 | 2,323 |
| | 1,519 | 1,463 | 1,668 |
| | 1,942 | 1,920 | 2,072 |
| A list of 1,000 keys | 1,249 | 1,245 | 1,613 |
| | 894 | 916 | 1,245 |
| | 743 | 752 | 1,069 |

Static glibc is within 4% of the dynamic build either way. musl costs 7 to 10% more on writes and 29 to 44% on lists, probably
for its `memcpy`. It also needs a second C toolchain, and every crate built again. So the archive has glibc.

Two things differ in a static glibc. It would load the machine's own NSS modules, so the binary keeps to the hosts file and
DNS. And `getrandom` cannot find its function by name, so it needs `/dev/urandom`, as an empty chroot showed.

The usual CI steps still pack the dynamic build, which the fault tests need for their preloaded disk. A static debug build was
tried in its place, and took five minutes of CPU. `.ci/run static_archive` checks the real one.

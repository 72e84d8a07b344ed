# Java and Python gave up data that was still arriving

> Area: clients. Status: current. Result: Only silence ends an attempt.

**Found by** the test of the clients on narrow links: 0.4/clients2-4, 0.4/clients2-5, and what was left of 0.4/clients2-6.

**How it showed.** With 8 MB to fetch at 2 Mbit/s, Go's view was current after 34 s. After 150 s Java's had 1,700 of 8,000 keys and Python's 1,300, and Java's leader had stood idle for 77 s. A Java start repeated its first write behind such copies, and so yielded to an older instance.

**Cause.** Both counted a reply as late however much of it was coming, and listed if a busy watch missed its goal. In Java the copies then shared the link, and renewals waited behind a window of 1 MiB.

**Fix.** Only silence ends an attempt. A watch is kept while it brings changes from before the goal. Java's window starts at 64 KiB, and gRPC widens it to fit the path. Java then took 35 s and Python 49 s, with no idle second.

**Cost.** If a node goes silent in a long reply, Java repeats the call up to 2 s later. Its first long reply on a connection takes a few more round trips.

**Left.** In all four libraries, a start whose first write does go unanswered still yields to a key that was put meanwhile, since that may be a newer instance's.

**Tests.** `list on a narrow link` and `changes on a narrow link`, in all four languages.

## Rust's pages outlasted the time-out (0.4/clients2-3)

A resolver and `render --watch` never started with 40,000 instances at 4 Mbit/s. After its first page a scan asked for 32 MiB, which cannot come within one call's 10 s. A page is now as much as would come in a quarter of the time-out at the last page's pace, from 1 to 32 MiB. Both then started in 19 s. A slow list takes more calls, and a link under about 1 Mbit/s still needs a longer `--timeout`. The test is in `kv/keys.rs`, and covers only the choice of size.

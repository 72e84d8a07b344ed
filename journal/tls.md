# Mutual TLS in a restart

> Area: security. Status: current. Result: Finds why mutual TLS raised a blip's ready p99 to 1,303 ms.

## The problem

`blip-secure` had a ready p99 of 1,303 ms, with the nodes at 13.3 cores against 9.8 in plain text. I
assumed that encrypting 200,000 small writes a second was the cost.

Before I could profile that, a run with a quicker first fleet (4,000 a second) collapsed: 213 of 40,000
were ready and 29,902 sessions were lost. The drill's own 11 cores were saturated too, so not every loss
was the store's, but nothing in the store would have stopped it.

## What the profile showed

Over two thirds of the shards' time was P-384 arithmetic, in ring's portable code. Nobody had chosen
that curve. The drill's comment said P-256, but it called rcgen's `generate`, whose default is P-384,
and rustls with ring prefers P-384 for the key exchange too. The 3,400 handshakes a core-second on
which the design rested were for P-256.

## Three fixes

| Fix | Why it alone is not enough |
|---|---|
| The drill and `--auto-tls` name P-256 | That repairs the benchmark, not the store. Users choose their own keys. |
| aws-lc-rs in place of ring (`2ea0d7d`) | It has assembly for P-384 and a post-quantum exchange, and builds with only a C compiler. Some rate of handshakes would still be too many. |
| One handshake for each pass over a shard's other work (`7961c44`) | This is what protects renewals. The door had let in 32 a pass, whatever they cost. |

A line for handshakes has a trap. Clients give up after a few seconds, so in a long line the first is
always about to, and every handshake is wasted. Once the first has waited 1 s, the newest goes ahead,
and one that has hung up is dropped before any arithmetic.

I did not build a pool of threads for handshakes. With the fixes the target is met without one,
and a socket would have to move between runtimes afterwards.

## Numbers

40,000 instances, 100,000 keys, single runs. The gain is from the cheaper curve and the library
together; I did not separate them.

| | Ready p99 | Cores | Sessions lost |
|---|---|---|---|
| Before, first fleet at 2,700 a second | 1,303 ms | 13.3 | 0 |
| Before, at 4,000 a second | Never ready | | 29,902 |
| After, at 4,000 a second | 50 ms | 9.2 | 0 |
| After, all 40,000 within 1 s | All ready in 12.5 s | 13.7 | 0 |

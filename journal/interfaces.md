# Each feature through each interface

> Area: serving. Status: current. Result: Times each feature through each interface with `gauge`.

All tuning had been for the drill: small values, short lists, gRPC. `tests/go/cmd/gauge` times
everything else, on one node with 3 cores that holds 1,000,000 keys of 100 B.

```sh
go -C tests/go run ./cmd/gauge -server $TIDEWATER -tidewater $TIDEWATER -etcdctl $ETCDCTL
```

Times are in milliseconds, for the whole row. Each cell is one run on a machine that others kept
fully busy (load average 50 to 110 on 32 cores). The two runs after the fixes differ by up to a
factor of 2 or 3 on rows that did not change, so only larger gaps mean anything. etcd 3.7.5 ran at the
same time on other cores: beside "Before" for gRPC, and beside "After" for the rest. The `tidewater`
rows are also the only timing of the Rust client, on which those commands are built.

| Case | etcd | Before | After | After, again |
|---|---|---|---|---|
| Load 1000000 keys, 128 to a transaction | 9,015 | 3,111 | 3,436 | 4,650 |
| gRPC: 500 small puts | 600 | 597 | 981 | 771 |
| gRPC: 500 small gets | 261 | 185 | 192 | 206 |
| gRPC: 50 puts of 1 MiB | 813 | 405 | 451 | 811 |
| gRPC: 50 gets of 1 MiB | 186 | 148 | 137 | 203 |
| gRPC: list all | 3,406 | 784 | 893 | 1,310 |
| gRPC: list all, keys only | 1,309 | 509 | 511 | 516 |
| gRPC: list all, sorted by value | 8,287 | 3,799 | 1,170 | 1,399 |
| gRPC: the 10 last modified | 1,929 | 83 | 127 | 166 |
| gRPC: 10 counts of all | 1,793 | 5 | 5 | 4 |
| gRPC: RangeStream of all | 1,712 | 1,212 | 964 | 472 |
| gRPC: pages of 500, data unchanged | over 8 s | 4,257 | 2,187 | 2,287 |
| gRPC: watch all from the start | over 8 s | 666 | 673 | 717 |
| JSON: 500 small puts | 1,145 | 531 | 699 | 623 |
| JSON: 500 small gets | 508 | 214 | 220 | 131 |
| JSON: 50 puts of 1 MiB | 1,803 | 647 | 727 | 630 |
| JSON: 50 gets of 1 MiB | 465 | 268 | 184 | 166 |
| JSON: 100 transactions of 128 puts | 441 | 267 | 172 | 280 |
| JSON: list all | 7,114 | 4,439 | 1,662 | 1,983 |
| JSON: watch all from the start | 7,881 | 4,568 | 813 | 770 |
| tidewater: 10 small puts | 92 | 101 | 95 | 166 |
| tidewater: 10 puts of 1 MiB | 178 | 197 | 167 | 257 |
| tidewater: 10 gets of 1 MiB | 211 | 155 | 147 | 227 |
| tidewater: 10 of status | 85 | 77 | 75 | 142 |
| tidewater: 10 of lock | 183 | 146 | 144 | 358 |
| tidewater: list all | 3,276 | 1,760 | 1,258 | 1,851 |
| tidewater: list all as JSON | 3,508 | 1,920 | 1,775 | 2,222 |
| tidewater: watch all from the start | 6,224 | 1,430 | 948 | 1,260 |
| etcdctl: 10 small puts | 194 | 174 | 244 | 257 |
| etcdctl: 10 puts of 1 MiB | 417 | 352 | 376 | 481 |
| etcdctl: 10 gets of 1 MiB | 383 | 384 | 388 | 461 |
| etcdctl: 10 of status | 185 | 173 | 229 | 226 |
| etcdctl: 10 of lock | 285 | 226 | 307 | 385 |
| etcdctl: list all | 5,473 | 5,581 | 4,306 | 5,676 |
| etcdctl: list all as JSON | 4,916 | 8,318 | 3,562 | 3,203 |
| etcdctl: watch all from the start | over 8 s | 4,403 | 4,051 | 6,065 |
| gRPC: 100 transactions of 128 compares and puts | 747 | 176 | 191 | 535 |
| gRPC: 100 transactions of 128 gets | 397 | 104 | 112 | 166 |
| gRPC: overwrite a tenth | 1,092 | 354 | 399 | 431 |
| gRPC: list all at the old revision | 3,285 | 1,016 | 1,091 | 1,388 |
| gRPC: pages of 500 at the old revision | over 8 s | over 10 s | 2,528 | 3,295 |
| gRPC: 500 gets at the old revision | 278 | 200 | 229 | 248 |
| gRPC: the first page at an early revision | 154 | 1,271 | 592 | 795 |
| gRPC: 3,000 queue for a lock, Lock call | timed out | 3,012 | 2,914 | 3,987 |
| gRPC: 3,000 queue for a lock, Go recipe | over 8 s | 5,557 | 5,756 | 8,163 |
| gRPC: put a tenth as many keys on one lease | 1,312 | 339 | 456 | 393 |
| gRPC: list that lease's keys | 50 | 35 | 38 | 35 |
| gRPC: revoke that lease | 804 | 80 | 81 | 112 |
| gRPC: HashKV | 889 | 2 | 2 | 7 |
| gRPC: snapshot | 814 | 283 | 360 | 361 |
| gRPC: delete all | 5,719 | 327 | 311 | 614 |
| gRPC: the first page from before the delete | 213 | 764 | 872 | 1,515 |

## What was fixed

**Pages at an old revision.** Each page must count what is left, so each undid every later change
to the rest of the range: pages times changes. Even with the data unchanged, each page walked the
index of the segment that held its revision. Now one page keeps the rest of its range as a list of
records, 8 bytes a key, until the last page or for 10 s. Two other designs were weighed, not built:
a copy of the tree with the changes undone, which keeps the whole store's old records alive; and a
kept list of undone changes, which needs extending at each page and running sums for the count. The
first draft evicted the oldest listing when full. With more readers than room that builds a listing
for every page, so a full cache now admits nothing.

**Sorting.** Each comparison followed two pointers to records. It now sorts pairs of a rank and a
position; a value's rank is its first 8 bytes after what all values share. The price is 16 bytes
more for each key, and "the 10 last modified" got slower.

**JSON.** Each record went through protobuf reflection. Records are now written directly, and a test
holds the two forms equal.

**RangeStream.** After one list of 2 GB, a stream of the same data on the same Go client did not
finish in 20 s; alone it took 4.5 s. I suspected the server's second copy of each chunk and removed
it, which did not help. A profile put 69% of all time in the client's `memclr`: grpc-go serves any
message over 1 MiB from one pool, and clears the pooled buffer's whole capacity. Chunks had been just
over 1 MiB. At 896 KiB the stream takes 4.1 s.

**Undoing from disk** read each change by itself. It now scans a segment where most changes match.

## What is still slower than etcd

A first page from far back, or from before a large deletion, takes 0.6 to 1.5 s where etcd takes
0.2 s. Tidewater undoes 500,000 or 1,000,000 changes, and loads every old value to do it; etcd walks
an index. Later pages are then slices, while etcd pays again for each. An undo that fetched values
only for the page would close the gap and bound the memory.

The gateway builds a reply whole and refuses one over 128 MiB of protobuf. The list above is just
under that.

## Beside etcd, in nine shapes

The gRPC and JSON rows above gave way to [a comparison](figures-published-with-0.5.0.md#every-call-beside-etcd) that alternates the two servers and checks answers
against a model. The command line's rows are now `-commands`. On a machine with a load average of 50 to 300, wall times
showed only what recurred in every shape, so each row also has the CPU time of its scenario.

| Found | Change | By itself |
|---|---|---|
| HashKV at an old revision took 2 to 5 times etcd's time | Changed keys are merged from the indexes, not looked up in a tree | CPU with 100,000 revisions, six runs each: 38 to 86 ms became 19 to 35. A first single pair of runs showed a loss, and nearly had it reverted. What is left is cache misses on records |
| TimeToLive with 20,000 keys, through JSON: 128 ms against 30 | No reflection for each key, and no copy of each | Not separated from the noise. On the quiet machine, with 2,000 keys: 1.5 ms against 2.7 |
| A lone renewal is slower | None: etcd's speed comes from forgetting deadlines at each election | |

Meanwhile the state's model test caught an old count that was wrong between two writes of one transaction. Undoing a key
twice is harmless, so half a revision had been a safe place to start from; subtracting growth is not. Such reads now start from before the transaction.

## The commands and the libraries

[A script](figures-published-with-0.5.0.md#the-commands-and-the-libraries) now times them. Three gaps were fixed, each in a different program, so each row is one change by itself.
They were found with seed 1 and 50,000 keys, and measured with seed 2 and 100,000. The builds took turns. Times are in ms. The third run of the new build was cut off by a time limit.

| Found | Change | Row | Before | After |
|---|---|---|---|---|
| A Go view sorted all its keys after each change | Merge the changed keys into the last snapshot | CPU for 100 changes | 1,510; 1,510; 1,680 | 190; 240 |
| | | Lag of the last change | 110; 152; 218 | 0.03; 0.04 |
| A Java view copied a tree at each change | One sorted list, whose entries the snapshots share | CPU for 100 changes | 980; 1,160; 1,090 | 230; 640 |
| | | Lag of the last change | 7.8; 7.7; 9.3 | 1.2; 1.7 |
| | | Opening the view, which may have got slower | 222; 307; 292 | 271; 358 |
| `render` read a service's three prefixes in turn | Read them side by side | 300 services by name | 344; 323; 415 | 144; 181 |

Left alone, with nothing tried:

- `backup --to` takes 2 s at either size, in two pauses of a second.
- `history` takes four times as long as a watch of the same changes. It was not profiled.
- `render` makes one round trip for each `key()`.
- A Python view copies its dictionary for each snapshot, and a session watches all its keys anew as it gains locks. 1,000 locks take 4.5 to 9.5 s, and 2.8 to 4.2 in Rust.

# The drill's client kept a cluster overloaded

> Area: testing. Status: current. Result: Three faults in the drill's client turned one move into an endless series.

With three of eight replicas on weak links, 2,400 instances still moved 588 times a second after 55 s, and went on after the links had healed. The symptoms matched those of [400,000](../../tenfold.md).

| Change, by itself | Sessions lost | Moves |
|---|---|---|
| None, two runs | 132; 150 | 18,891; 17,941 |
| A: list a compacted topic again, without moving | 0 | 2,426 |
| B: follow progress notices, so that a quiet watch advances | 35 | 11,917 |
| C: give each instance its own order of endpoints | 0 | 21,260 |
| All three, three runs | 0 | 1,635 to 2,159 |

Those are from the prototype of [the benchmark](../../saturation-benchmark.md). Its `weak-three:drill` gave 59 lost and 18,079 moves before, and 0 and 3,066 after, once each.

A compacted watch dropped the whole connection, and the next node then found the next compacted watch. Watches were that old because the drill named no library and asked for no notices, so nodes sent it none.
And all who failed at one node tried the same next one, so the hot spot travelled along the list.

The prototype always asked for notices. etcd's Go client does not, and nodes treat clients by their headers, so the drill now sends those of the client that it plays. Only the quick start asks.
The stock start on one connection moves as our libraries do, so `tidewater-client` would be true of it. It sends etcd's headers all the same, or whatever nodes come to offer our libraries would flatter the stock figure.

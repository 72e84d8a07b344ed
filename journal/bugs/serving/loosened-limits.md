# Limits that were loosened after a failure

> Area: serving. Status: current. Result: Reviews each loosened limit, and restores the bound on replay.

**Found by** reading the changes to tests (K43).

| Limit | Now |
|---|---|
| Replay could pass its bound by a third | A tenth again, for every time of checkpoint. The product was wrong: it paced the first checkpoint as if it would end at once, so a flood took all the room, and the least rate then added to that. It now takes the first for 5 s, which slows a flood that is three periods ahead of it. A disk that turns slow later can still pass the bound |
| Write credit's longest queue became a mean | Both are checked. The longest is under 900 ms again, with the shipping constants and nine of the ten changes. With `parts` halved it is 1,045 ms, and is held to 1,100. A baseline of at most one trip and 100 ms met 900 there too, but would shrink the window on disks that sync in over 300 ms |
| Three constants were exempt in the storm model | `handshake_turns` passes at half. `crowded` must pass at nine tenths, and `longest_greeting` at one and a half times. Neither can have a factor of two: [ablation.md](../../ablation.md#half-and-double) |
| A second voter's join, from 3 to 6 s | 3 s again. It passes as it is |
| The window of starts, from 1 to 1.56 s | Not restored. That is the time in which it grows, which was slowed on purpose. Growing twice as fast, it lost 180 sessions in one of three seeds of "a client's only node restarts in a burst", where the shipping rate lost none in eight |

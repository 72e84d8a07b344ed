# The test of admission on a full link had two bounds that chance could cross

> Area: testing. Status: current. Result: It judges the order only of clients that came after the first burst, and its line is 240.

`TestFullLinkAdmitsInOrderAndLosesNothing` failed twice in 28 cases with "silent clients lost their places", on busy cores. Logging how close each run came showed two faults of the test.

| Bound | Before | Cause | Now |
|---|---|---|---|
| A silent client overtakes fewer than 90 | 9 to 98 | The first line's puts are sent in any order, since all are greeted at once. The test left out as many puts as the line is long, but clients that were served at once had been replaced within that burst. Every outlier was sent within about 30 ms of the cut | 4 to 8, leaving out the next 480 ms too |
| A client with a session overtakes half of the line | 100 to 121, against 90 | About 70 clients in line have not been greeted, and so have sent no put | 160 to 178, against 120 |

Afterwards 26 cases passed. Three failed in one stretch in which the machine's load rose to 300, with calls and greetings that timed out. The test needs its cores.

**A second reader's check.** In 20 cases, none failed. In the 18 whose margins were read, a silent client overtook at most 11, and a client with a session at least 160. A server patched to serve every eighth client from the back of the line fails the test (236 against 90). So does one that puts clients with sessions in the newcomers' line (2 against 120).

The narrowest margin nearby is in `TestFullLinkRenewsASessionThatMustLogIn`: 73 to 87 clients got in ahead of the renewal in 30 runs, against a limit of 100. `9e1f69f9` had 77 to 86 in six. Most of that is the wait of 1.8 s for a greeting, so a stall of about half a second would fail it.

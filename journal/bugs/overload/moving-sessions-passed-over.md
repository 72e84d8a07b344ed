# Moving sessions were still passed over in one storm of five

> Area: overload. Status: current. Result: A line of moving sessions that is 1 s late gets eight times the turns, which leaves one such storm in 96.

**Found by** [riding events](../../patient-streams.md), with which one of the four seeds of a storm test failed. The first 24 seeds suggested that riding
was to blame, with 82 timed-out dials against 38. Seventy-two more showed that it was not.

**Cause.** Such a line stays in order for 2 s, but had only the 12 turns of any late line, in passes of 50 to 80 ms. It went on growing, and then the newest went first.

The model, with two nodes cut off 25 s into a blip of 10,000:

| Build | Seeds 1 to 24: with dials that timed out (dials) | Seeds 25 to 96 | Sessions lost in all 96 |
|---|---|---|---|
| 0.5.0 | 5 (38) | 13 (142) | 148 |
| Riding events | 5 (82) | 15 (110) | 162 |
| Four times the turns from 1 s | 3 (40) | | |
| **Eight times from 1 s** | 1 (11) | 0 | 155 |

The choice was made on the first 24 seeds, and the others were played afterwards. Renewal p99 is 2.6 s in every row.

**What failed.** Four times the turns from 0.5 s lost a session in 2 of the 64 storms with an earlier cut. One delivery in each pass while the line is late left
2 seeds of 16, against 4.

**Open.** With so late a cut, nearly half of the seeds lose 1 to 20 sessions in every build, mostly with no dial passed over. The new rule has not run on separate machines.

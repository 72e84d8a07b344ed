# A cut-off node's term kept Patroni from failing over

> Area: consensus. Status: current. Result: Headers give the latest term that is known to have had a leader: at a start, that of the log's last entry.

**Found by** a tester with unchanged Patroni and PostgreSQL (0.4/field-2). A standby read from a node that had got ahead in term as it
was cut off. It then refused every healthy node, and was not promoted in 70 s.

**Cause.** Headers gave the node's own term, which a candidacy or a survey's fence raises. The majority may never reach that term, and
Patroni refuses any lower one than it has seen.

**Fix.** Headers give the latest term that is known to have had a leader: at a start, that of the log's last entry. A majority has voted
in such a term, so every later leader has at least that one. The standby is now promoted at once.

**Tried.** Not raising the node's one term while it had no leader. Status then hid the true term, which an operator needs, so there are two.

**Test.** `TestHeadersShowNoTermThatHadNoLeader`.

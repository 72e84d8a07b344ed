# Dependencies had open advisories

**Found by** `.ci/run advisories` (`0.4/J31`). It was not run again, since it needs its databases.

| Advisory | Outcome |
|---|---|
| RUSTSEC-2026-0459, the SQLite of a test and an example | rusqlite is now 0.44. The fix came in 0.41 |
| RUSTSEC-2024-0437, recursion as protobuf 2.28 parses unknown fields | It cannot be reached. raft 0.7 parses bytes in two places, both in `step_leader`, for a proposed entry whose type is a change of members. Consensus proposes only normal entries, sets no entry's type, and builds no proposal from a peer's message. It applies changes of members as values, and peers' messages are parsed by prost |
| Go 1.26.8's standard library | The project ships no Go program. The module is compiled by its user's toolchain, and only a newer one cures this |

Cargo refuses protobuf 3.7.2, which has the fix: raft 0.7.0, the newest release, needs version 2. `tests/known-bugs/tools/protobuf_has_an_advisory.py` shows that it is still there.

The step still fails on the last two, and on `humantime`, which is unmaintained and has no vulnerability.

# The consensus core in parts

> Area: consensus. Status: current. Result: `Core` went from 38 fields and 348 methods to 27 and 248, and its parts assert their own invariants, with the same events on 400 seeds.

**The problem.** `Core` was spread over 33 files, but each was an `impl Core` and could reach every field. A reader could not tell what a method touched, and the crate had five assertions. The next work, on quicker commits and on edges, lands in just these files.

**What tied the files together** was mostly not Raft. Nearly every method needed the time, the settings, `send` or `is_due`, and so took all of `self`. Those became a `Context`. After that, most state needed only one or two other parts.

| Shape | Used for | Why |
|---|---|---|
| A type outside `core/`, whose methods take the `Context` and what else they read | Most parts | Privacy then keeps `Core` and the other parts out |
| A struct of borrows | A replica's choice of source, a follower's reads, lending the log | Their many small methods need the same five or six things |
| One struct of shared borrows, `Checkup` | Every judgement of health | It needs eleven parts, so it hides little. But it can change none |
| A type for each role | Not built | `settle` can change the role after any step of Raft, in the middle of a handler |

The choice of a source no longer moves the role out of `Core` and back. During that, a replica had looked like a follower.

**Assertions,** which hold in release builds too: no write takes back a term or a vote; entries are delivered once and in order, and never replaced afterwards; nothing is applied before it is delivered; memberships only move on; a feed has no gaps, and only committed entries.

**Evidence that nothing changed.** Seeds 7,300,000 to 7,300,399 gave the same count of every event before and after.

**What is left.** The leader's work, the survey and the log fetch are still methods of `Core`, since they step Raft or change the role. `config.replica` is still asked in 20 places, because a replica shares the log, delivery and reads with members. The code grew by 1,000 lines, mostly signatures, imports and accessors, where a saving of 200 had been guessed.

## A schema for the messages

The types of entries and messages were prost structs written by hand. They are now generated from `crates/consensus/proto/`.

They mix two kinds of presence. proto2 would have made every plain number an `Option`, or sent its zero. proto3 makes every message field an `Option`. So the schema is proto3, and `build.rs` marks as required the message fields that are not `optional`, and the few numbers whose absence 0.5.0 takes for an older build. All 247 fields kept their tag, type and presence, compared attribute by attribute.

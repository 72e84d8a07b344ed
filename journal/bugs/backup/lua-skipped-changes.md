# Lua's watches skipped changes where revisions stay long

> Area: backup. Status: current. Result: The gateway reads a watch's start that is written in just that way as the least number that rounds to it.

**Found by** reading [an earlier entry](revisions-too-long-for-lua.md) (`0.4/J11`).

**Cause.** A cluster that 0.3.0 restored or imported has revisions of 16 digits. Lua writes 14, as in `1.8000000000001e+15`, so half of its watches began past the next change.

**Fix.** The gateway reads a watch's start that is written in just that way as the least number that rounds to it. No change is skipped. A refusal would have left such clients with no watch at all.

**Cost.** Such a watch may repeat the changes of up to 100 revisions, where it repeated up to 50. It is "compacted" if history does not reach that far back.

**Left, with no fix.** A hundred starts arrive as the same text, so no reading is exact for all. Revisions cannot be shortened either, since tokens must rise. `tests/known-bugs/tools/long_revisions_stay.py` now shows the repetition.

**Test.** `a_watch_whose_start_lua_has_rounded_skips_nothing`.

# A founder that is back on an empty disk blocks `takeover --abandon` (open)

**Found by** a test of `--abandon` on real processes (0.4/fix14-5).

**How it shows.** The command says that the empty node may have a better log. Listing it as a survivor makes the command wait. Stopping it lets the takeover go on.

**Cause.** `turn_back` refuses if any unlisted member of the abandoned plan answers. That keeps a stranded member's writes from being lost, and does not ask whether the node has data.

No fix has been tried. `tests/known-bugs/takeover/wiped_founder_blocks_abandon.py` is expected to fail.

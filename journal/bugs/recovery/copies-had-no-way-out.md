# Members on copied folders could not take over, and displaced their originals

> Area: recovery. Status: current. Result: A copy answers a takeover from a read-only view of its folders.

**Found by** testers' scripts on real processes (`0.4/takeover-12`, `0.4/sites3-5`, `0.4/sites3-6`).

## No takeover ran on them

**How it showed.** A rehearsal on copies of voters' folders was refused. Two copies beside an empty third voter had no way out: neither `vouch` nor `takeover` was answered.

**Cause.** A copy waits for every voter before it opens its log, and answered no call of a takeover there.

**Fix.** It now answers from a read-only view of its folders, and can pledge itself. Nothing is written before the pledge, so a refused takeover leaves the copy as it was. It always counts as a possible clone, so the operator must state a purpose. Listed copies no longer count towards "a majority answers", since they give no vote.

Letting the copy start as a new incarnation was weighed. That cannot be undone, and would end the way out by `vouch --accept-loss`.

**Left.** `vouch --accept-loss` still needs every voter's log, so with an empty disk the way out is the takeover. The script of sites3-5 judged before its takeover, and was adapted to judge after it.

## The originals then waited

**How it showed.** Two copies started and waited. Their originals were put back, and needed `vouch --despite-later-run`.

**Cause.** The third voter had recorded the copies' runs when they surveyed, and those displaced the originals'.

**Fix.** From format 6 on, a copy's survey is *tentative*: peers answer it and record nothing, and its own answers name no run. Once those answers would let it pass, it drops them and surveys in earnest. So it never acts before its witnesses know of its run.

**Cost.** A copy's start takes a second survey.

**Left.** An image that nothing shows to be a copy still displaces its original (`0.4/M24`).

**Tests.** `TestTakeoverRunsOnCopiesOfMembersFolders`, which replaces the test of the refusal, and `originals_that_are_put_back_after_their_copies_have_waited_need_no_operator`.

# Survivors could not take over again once their founder had died

> Area: backup. Status: current. Result: Such a survivor says that it is stranded, also while it still looks for its cluster.

**Found by** a tester's script on real processes (`0.4/sites3-7`).

**How it showed.** The founder died after the others had set their files aside, and before they had copied its data. The command timed out, or found no log.

**Cause.** Setting the files aside had no way back.

**Fix.** Such a survivor says that it is stranded, also while it still looks for its cluster. If no listed node has the new data, the command asks for `--abandon`. With that, and if no other node of the plan answers, each survivor puts its files back in two recorded phases, and is pledged again. From there an abandoned takeover goes as before.

It has logged nothing in the successor, so no write counted on it. The successor may have served without it, so the next plan inherits that one's lead and hold.

**Cost.** None on the usual path. A stranded node still exits after looking for 20 s, and must be started again for the command.

**A tester's scripts then found three faults.**

| Find | How it showed | Fix |
|---|---|---|
| `0.4/fix12-1` | An abandoned rehearsal's survivors are production's clones again, and `--no-rehearsal` stopped production | That flag is refused with `--abandon` of a rehearsal. `TestAbandonedRehearsalStaysARehearsal` |
| `0.4/fix12-2` | A stranded node with the better log ran unlisted. It shows no identity, and was overlooked | Any answer at a planned survivor's URL counts. `TestTakeoverIsNotAbandonedBesideAStrandedSurvivorThatIsNotListed` |
| `0.4/fix12-3` | Revisions fell, since a survivor that was only pledged forgot the plan's floor | The command inherits from every plan that it abandons. `TestTakeoverKeepsTheFloorAndTheHoldOfOneThatItAbandons` |

**Script.** A copy of it follows the refusal's advice. It passed 18 runs of 18, with the founder killed at random moments.

**Test.** `TestSurvivorTakesOverAgainIfTheFounderDiesBeforeItHasCopiedTheData`.

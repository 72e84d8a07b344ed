# A waiting node listed a running member as absent

> Area: recovery. Status: current. Result: A member is absent only if none of its incarnations answers.

**Found by** the simulator, whose operator it misled (`0.4/J25`).

**How it showed.** After a power cut, the message of a waiting node named a URL as absent, though a node answered there.

**Cause.** The list was of incarnations. A dead learner shares its URL with its member's voter.

**Fix.** A member is absent only if none of its incarnations answers.

**Test.** `a_member_that_answers_is_not_absent_for_a_dead_incarnation_of_its_own`.

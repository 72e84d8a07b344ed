# Damage that two readers found at once was never repaired from remains

> Area: storage. Status: current. Result: A file goes on that list only in the step that takes it out of use.

**Found by** `history::three_nodes_each_damaged_in_another_key_of_one_revision_repair_each_other`, which timed out in about one run
of a hundred on a busy machine. In each of seven traced timeouts, one node had logged the same damage twice.

**How it showed.** A scrub was reading a damaged history segment while a watch or a peer read it too. That node then never said that
it lacked the broken revisions. If a peer had them whole, they were fetched as usual. If none had, as on a lone node, they were neither
pieced together nor given up, so watches that needed them waited until the node was restarted. The file was also read again without end.

**Cause.** Each finder put the file on the list of condemned ones. A salvage marked only the first entry as done, and a revision in
a file that is still to be salvaged does not count as lacking. A merge beside a reader could do the same.

**Fix.** A file goes on that list only in the step that takes it out of use. It costs nothing.

**Test.** `damage_that_a_reader_finds_during_a_scrub_is_salvaged_once` holds a scrub inside its read.

The same test's slow runs have another, harmless cause: a node that is stopped can first wait some seconds for a call to a peer that has just stopped.

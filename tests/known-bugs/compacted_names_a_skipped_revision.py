"""After an import, the store is compacted to a revision that the import skipped.

A watch from the revision that "compacted" names should work. Control: to an imported revision.
"""

from rig import CONTROL, etcd, verdict

node = etcd()
for _ in range(20):
    last = node.put("key")
node.tool("backup", "snapshot")
node.refound("import", "snapshot")
node.put("key")
node.must("kv/compaction", {"revision": last - 5 if CONTROL else last + 5})
named = node.outcome_of_watch("key", 2)["compact_revision"]
events = node.outcome_of_watch("key", named).get("events")
verdict(
    not events,
    f"a watch is compacted at {named}, and one from there {'works' if events else 'is too'}",
)

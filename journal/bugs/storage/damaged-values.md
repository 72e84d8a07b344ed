# A damaged value that no peer could be asked for (storage-7, operator-10)

> Area: storage. Status: current. Result: A lone node stops only for a live value, and salvage loads what is intact.

**Found by** the tests of storage (storage-7) and of the operator's tools (operator-10), on real processes.

**How it showed.** One bad bit in a deleted and compacted value stopped a lone node at every start, and
`backup --from-data-dir --accept-loss` failed too (storage-7). In mid-upgrade a damaged value or log
frame was never repaired, and `status` passed meanwhile (operator-10).

**Cause.** The loader stopped a lone node without asking whether the value was needed, and salvage
loaded the checkpoint whole or not at all. Repair knew only questions that 0.1.0 declines.

**Fix.**
- A lone node stops only for a value that replay needs, or that is live after replay. It forgets any
  other, and compacts past a retained revision that replaced it.
- Salvage loads what is intact. With `--accept-loss` it leaves out and names the live keys that are
  damaged, and ends replay at an entry that needs one. So writes that the node acknowledged before it
  found the damage can be saved.
- If peers decline the question, the loader reads through a snapshot of theirs, and a damaged log skips
  to one. A replaced value then comes with its history.
- Status names values that wait for repair, so `tidewater status` fails.

**Cost.** In mid-upgrade, one damaged value costs the transfer of a whole snapshot.

**Tests.** `a_lone_node_forgets_a_damaged_value_that_is_not_live`,
`a_damaged_value_that_the_log_deletes_stops_neither_a_lone_node_nor_its_backup`,
`a_backup_from_the_folder_names_the_keys_whose_values_are_damaged`, and
`values_are_repaired_from_peers_that_can_only_send_a_snapshot`.

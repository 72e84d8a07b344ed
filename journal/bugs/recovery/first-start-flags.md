# A member refused to restart over its first start's flags (reports-2)

> Area: recovery. Status: current. Result: Flags are compared only while the folder has no identity.

**Found by** a check of public reports against real processes (reports-2).

**How it showed.** A member with a sound folder did not start once `--initial-cluster` had gone out of date, after a move or a new host name. After a power cut that can be every member.

**Cause.** The list was compared with `--name` and the peer URLs before anything looked at the folder.

**Fix.** That comparison is made only while the data folder has no identity. A used folder is judged by the name and URLs that it holds, as before.

**Cost.** None.

**Test.** `config::tests::a_used_folder_starts_with_a_list_of_first_members_that_is_out_of_date`.

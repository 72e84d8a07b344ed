# Five steps of the manual failed

> Area: operations. Status: current. Result: Each step was mended, in the code or in the manual.

**Found by** the check of upgrades, which followed the manual on real processes.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `0.4/upgrade-5` | A 0.1.0 replica that was tried on this version could not go back | It went on though no source accepted it, and wrote a checkpoint | On a folder of format 1 it waits for a source | `a_replica_of_format_1_writes_nothing_before_a_source_has_answered` |
| `0.4/upgrade-6` | The second of two upgrades hung at its first node | The guide's check passed before the cluster had left format 1 | [The node reports its format](second-upgrade-hung.md) | See there |
| `0.4/upgrade-7` | A node with 1,024 files turned clients away, and no alert fired | It is full at 68% of that limit, and the rule waited for 80% | The rule also fires on clients that are turned away | `alerts_test.yml` |
| `0.4/upgrade-8` | `member lead` failed behind a shared first URL | It dialled only that URL | It tries the leader's others, and the given endpoints | `a_handover_finds_a_leader_whose_first_client_url_is_anothers` |
| `0.4/upgrade-9` | A renamed member refused its folder after a move | The new name was never saved | It is saved at a start at the member's own URLs | `a_member_that_was_renamed_can_move_under_its_new_name` |

**upgrade-6.** The find proposed to show the cluster's format in `status`. But at that step every node runs 0.3.0, which reports it in no call and no metric.

**Cost.** A replica of format 1 answers no probe as ready, and loads nothing, until a source answers. Two tests in `old_logs.rs` started one with no source, and now give it one that sends no entry. A source of 0.3.0 does answer, so the guide now says to empty a replica that was tried beside one.

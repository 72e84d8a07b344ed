# A backup passed `verify` and could not be restored; a restore dropped flags in silence

> Area: backup. Status: current. Result: `verify` checks what a restore does, and ignored flags are printed.

**Found by** the operator's checks: operator-5 and operator-26.

**operator-5.** A node with a fast clock dated its backup in the future. `restore` refused every epoch before that date, and every
epoch after the present, while `verify` called the file sound. `verify` now makes the same check. The refusal stays, because a machine
cannot tell which of the two clocks is wrong, and a slow one would reuse revisions. `--ignore-backup-date` is how the operator says
which. The check of the backup's revision cannot be switched off.

**operator-26.** Beside `--config-file`, other flags are ignored, as in etcd. `serve` said so, but `restore` and `import` threw the
notices away. They now print them.

Neither costs anything.

**Tests:** `a_backup_from_a_fast_clock_fails_verify_and_restores_when_that_is_confirmed`,
`a_restore_names_the_flags_that_a_configuration_file_overrides`.

# An archive in a bucket was in the clear by default

> Area: backup. Status: current. Result: An upload to a bucket needs `--encrypt-to` or `--no-encryption`.

`0.4/M17`. `backup --to s3://…` stored every value and password hash as it was, unless the operator thought of `--encrypt-to`.

**Fix.** The command refuses a bucket without one of the two flags, before it connects to anything.

**Weighed.** Making a key for the operator would leave the only copy of it on the machine whose loss the backup is for. Asking the same of folders and files
would add a flag to every script, and protect nothing: they are closed to other users, as the data folder is. Who may read a bucket is beyond the command's sight.

**Test.** `bad_arguments_are_refused`.

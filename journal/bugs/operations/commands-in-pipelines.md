# Commands that gave a pipeline the wrong thing

> Area: operations. Status: current. Result: `-`, pipes and devices get the bytes as they come.

| Bug | Cause | Fix |
|---|---|---|
| sites-2: `backup -` exited with 0, piped a line of text, and left a plain file named `-` | Every name was a file to be renamed into place. With `--overwrite` that also replaced a named pipe, a device or a link | `-`, pipes and character devices get the bytes as they come. A link is followed |
| clients-70: `discover` listed two instances as one | Ids were compared after a lossy conversion to text. The Java and Python views had the same fault | The command compares bytes. The Rust library escapes them, and the recipes use lone surrogates, as Python does for file names |
| clients-71: a real-time signal ended a job with 1 | nix has no name for such a signal, and dropped the status | rustix returns the raw status |
| recipes-1: `discover` missed the Java and Python examples | They registered under `services/` | They use `/services/` |

A piped backup could have been checked in a temporary file first. That would leave a plain copy on disk, which is what a pipe into an
encrypter is meant to avoid. So the checksum is computed on the way, and only the exit code can report a failure.

**Tests.** `processes/pipelines.rs`, and the recipes' test of an outage.

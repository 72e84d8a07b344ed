"""A real-time signal ends the job of `tidewater lock`.

It should exit with 128 and the signal's number. Control: the signal is SIGUSR1.
"""

import signal

from rig import CONTROL, TIDEWATER, cluster, run, verdict

[node] = cluster(1)
number = int(signal.SIGUSR1 if CONTROL else signal.SIGRTMIN + 1)
job = ["sh", "-c", f"echo started; kill -{number} $$"]
flags = ["--ttl=60", "--timeout=60s", "--endpoints", node.url]
done = run(TIDEWATER, "lock", "job", *flags, "--", *job, check=False)
assert "started" in done.stdout, done.stderr
verdict(done.returncode != 128 + number, f"signal {number} gave the exit code {done.returncode}")

"""The archive's newest segments and newest full backup are lost, as in a copy that was cut short.

`verify` refuses that. `verify --end-of` must refuse or warn too. Control: nothing is lost.
"""

import time

from archives import Writer, uploader, verify
from rig import CONTROL, DIR, TIDEWATER, cluster, run, until, verdict

nodes = cluster(3)
Writer(nodes[0])
follower = uploader("archive", nodes, "--follow", "--interval=1s", "--full-interval=8s")
assert until(lambda: len(list(DIR.glob("archive/full/*.backup"))) == 2)
time.sleep(3)
follower.terminate()
follower.wait()
whole = verify("archive")["revision"]
first, newest = sorted(DIR.glob("archive/full/*.backup"))
if not CONTROL:
    for path in [newest, *sorted(DIR.glob("archive/log/*"))[4:]]:
        path.unlink()
flag = f"--end-of={int(first.stem.split('-')[0])}"
print("without the flag:", verify("archive"))
found, said = (
    verify("archive", None, flag),
    run(TIDEWATER, "backup", "verify", "archive", flag, check=False).stderr,
)
verdict(
    found.get("revision") != whole and not said,
    f"{flag} gives revision {found.get('revision')} of {whole}, and says {said!r}",
)

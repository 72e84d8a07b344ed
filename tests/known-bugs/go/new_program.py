"""A new Go program takes etcd's client 3.7.5 and the dial options, as docs/client-failover.md says.

It should build. Control: it leaves the dial options out. Go's cache must have the modules.
"""

import os

from rig import CONTROL, DIR, run, verdict

run("go", "mod", "init", "app")
run("go", "mod", "edit", "-require=go.etcd.io/etcd/client/v3@v3.7.5")
imports = ["go.etcd.io/etcd/client/v3"]
if not CONTROL:
    imports.append("tidewater/failover")
    replace = f"-replace=tidewater/failover={os.environ['TIDEWATER_SRC']}/go/failover"
    run("go", "mod", "edit", "-require=tidewater/failover@v0.0.0", replace)
lines = ["package main", *(f'import _ "{it}"' for it in imports), "func main() {}"]
(DIR / "main.go").write_text("\n".join(lines))
done = run("sh", "-c", "go mod tidy && go build -o /dev/null .", check=False)
assert done.returncode == 0 or "ambiguous import" in done.stderr, done.stderr
verdict(done.returncode, "an import of genproto is ambiguous" if done.returncode else "it builds")

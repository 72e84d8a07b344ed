"""An authority revokes a serial number. Another's certificate with that number should still pass.

The other's name only adds an attribute. Control: it has another common name.
"""

from certificates import NEW_KEY, authority, can_write, connect, issue, tls_node
from rig import CONTROL, DIR, run, until, verdict

node = tls_node()
issue("gone")
for step in ["-revoke", "gone.pem"], ["-gencrl", "-crldays", 9, "-out", "ca.crl"]:
    run("openssl", "ca", "-config", "ca.cnf", "-cert", "ca.pem", "-keyfile", "ca.key", *step)
serial = (
    "0x"
    + run("openssl", "x509", "-in", "gone.pem", "-noout", "-serial").stdout.split("=")[1].strip()
)
authority("other", "/OU=Payments/CN=" + ("other" if CONTROL else "ca"))
run(
    "openssl",
    "req",
    "-x509",
    *NEW_KEY,
    "-CA",
    "other.pem",
    "-CAkey",
    "other.key",
    "-set_serial",
    serial,
    "-subj",
    "/CN=good",
    "-addext",
    "basicConstraints=CA:FALSE",
    "-keyout",
    "good.key",
    "-out",
    "good.pem",
)
(DIR / "ca.pem").write_text((DIR / "ca.pem").read_text() + (DIR / "other.pem").read_text())
node.flags.append("--client-crl-file=ca.crl")
node.stop().start()
assert until(lambda: can_write(node, connect(node, "operator")))
assert not can_write(node, connect(node, "gone"))
wrote = can_write(node, connect(node, "good"))
verdict(not wrote, f"a certificate that was never revoked is {'accepted' if wrote else 'refused'}")

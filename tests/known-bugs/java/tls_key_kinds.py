"""Mutual TLS with each kind of key that docs/security.md lists. The control leaves out Ed25519 and P-521."""

import jvm
import rig

KINDS = {
    "P-256": "EC -pkeyopt ec_paramgen_curve:P-256",
    "P-384": "EC -pkeyopt ec_paramgen_curve:P-384",
    "RSA": "RSA",
}
if not rig.CONTROL:
    KINDS |= {"P-521": "EC -pkeyopt ec_paramgen_curve:P-521", "Ed25519": "ed25519"}
node = rig.Node(1)
node.url = node.url.replace("http:", "https:")


def issue(name, kind, *more):
    rig.run("openssl", "genpkey", "-algorithm", *KINDS[kind].split(), "-out", f"{name}.key")
    rig.run(
        "openssl",
        "req",
        "-x509",
        "-new",
        "-key",
        f"{name}.key",
        "-subj",
        f"/CN={name}",
        "-days",
        "2",
        "-out",
        f"{name}.pem",
        *more,
    )


issue("ca", "P-256")
signed = [
    "-CA",
    "ca.pem",
    "-CAkey",
    "ca.key",
    "-addext",
    "basicConstraints=CA:FALSE",
    "-addext",
    f"subjectAltName=IP:{node.host}",
]
failures = []
for whose in ("node", "client"):
    for kind in KINDS:
        for name in ("node", "client"):
            issue(name, kind if name == whose else "P-256", *signed)
        node.flags = [
            "--cert-file=node.pem",
            "--key-file=node.key",
            "--trusted-ca-file=ca.pem",
            "--client-cert-auth",
        ]
        node.start().tool(
            "put", "a", "b", "--cacert", "ca.pem", "--cert", "client.pem", "--key", "client.key"
        )
        app = jvm.Program(
            "Holders",
            node.url,
            1,
            0,
            8,
            *(rig.DIR / it for it in ("ca.pem", "client.pem", "client.key")),
        )
        if app.hear("holding", 20) is None:
            failures.append(f"the {whose}'s key is {kind}")
            print(
                failures[-1], *[it for it in app.output if "ALERT" in it or "cannot load" in it][:1]
            )
        app.process.kill()
        node.stop()
rig.verdict(
    failures,
    "the commands connect with every key; Java "
    + ("does not if " + ", or ".join(failures) if failures else "too"),
)

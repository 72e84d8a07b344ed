"""Through unbound, with the stub zone of docs/resolver.md, a service that is up is not found.

hosts:  its instances are host names, and SRV is asked for. In the control they are IP addresses.
dotted: its name has a dot, and unbound minimises strictly. In the control the name has a hyphen.
"""

import sys

import kit
import rig

nodes = rig.cluster(1)
resolver = kit.Resolver(nodes).fresh()
is_dotted = sys.argv[1] == "dotted"
name = "api.eu" if is_dotted and not rig.CONTROL else "api-eu"
for number in 1, 2:
    kit.register(
        nodes,
        name,
        f"10.0.0.{number}:8080" if is_dotted or rig.CONTROL else f"web{number}.corp:8080",
    )
# A root zone of its own, so that unbound asks nobody else.
(rig.DIR / "root.zone").write_text(
    ". 60 IN SOA ns. h. 1 60 60 60 60\n. 60 IN NS ns.\nns. 60 IN A 127.0.0.1\n"
    "web1.corp. 60 IN A 10.0.0.1\nweb2.corp. 60 IN A 10.0.0.2\n"
)
(rig.DIR / "unbound.conf").write_text(f"""
server:
  interface: 127.0.0.1@5300
  username: ""
  chroot: ""
  pidfile: ""
  directory: "{rig.DIR}"
  use-syslog: no
  qname-minimisation-strict: {"yes" if is_dotted else "no"}
  do-not-query-localhost: no
  domain-insecure: "tidewater.internal"
stub-zone:
  name: "tidewater.internal"
  stub-addr: 127.0.0.1@{resolver.dns}
auth-zone:
  name: "."
  zonefile: "root.zone"
  for-downstream: no
""")
rig.spawn([kit.need("unbound"), "-d", "-c", "unbound.conf"], "unbound.log")
assert rig.until(lambda: "start of service" in (rig.DIR / "unbound.log").read_text())

question = f"_{name}._tcp.service"
assert rig.until(lambda: len(resolver.dig(question, "SRV")) == 2)
direct, through = resolver.dig(question, "SRV"), resolver.dig(question, "SRV", port=5300)
rig.verdict(
    direct != through, f"SRV of {question} is {direct} directly, and {through} through unbound"
)

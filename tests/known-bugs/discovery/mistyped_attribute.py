"""A template rejects the instances of one site, and mistypes the attribute.

`render` should fail, and not write that site's server. Control: the attribute is right.
"""

import kit
import rig

nodes = rig.cluster(1)
kit.register(nodes, "api", "10.0.0.1:80", "--site=east", "--ttl=120")
attribute = "site" if rig.CONTROL else "stie"
(rig.DIR / "in").write_text(
    f"{{% for it in service('api') | rejectattr('{attribute}', 'eq', 'east') %}}"
    "{{ it.endpoint }}{% endfor %}"
)
done = kit.tool(nodes, "render", "in:out", check=rig.CONTROL)
written = (rig.DIR / "out").read_text() if done.returncode == 0 else None
rig.verdict(bool(written), f"render wrote {written!r}")

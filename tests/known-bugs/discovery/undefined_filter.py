"""An undefined name in a template is no error. As a filter, it sends traffic to every instance.

In the control the names are spelt right.
"""

import kit
import rig

[node] = nodes = rig.cluster(1)
kit.register(nodes, "api", "10.0.0.1:80", "--tag=live")
kit.register(nodes, "api", "10.0.0.2:80", "--tag=sandbox")
node.put("/config/edge", '{"tag": "live"}')
TEMPLATES = {
    '{% set edge = key("/config/edge") | fromjson %}'
    '{% for it in service("api", tag=edge.tagX) %}{{ it.endpoint }} {% endfor %}': "10.0.0.1:80 ",
    '{{ service("api", tag="live") | map(attribute="endpointX") | join(",") }}': "10.0.0.1:80",
    "{% set limit = 5 %}{{ limitX | tojson }}": "5",
}
written = []
for template, right in TEMPLATES.items():
    (rig.DIR / "t").write_text(template.replace("X", "" if rig.CONTROL else "s"))
    done = kit.tool(nodes, "render", "t", check=rig.CONTROL)
    if done.returncode == 0 and done.stdout != right:
        written.append(done.stdout)
rig.verdict(
    written,
    f"{len(written)} of {len(TEMPLATES)} templates gave a wrong text with exit code 0: {written}",
)

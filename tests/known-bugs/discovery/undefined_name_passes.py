"""A template with a mistyped name should fail, also where the name is in a list or a test.

Control: the name is only printed.
"""

import rig

[node] = rig.cluster(1)
templates = [
    "{{ ['a', typo] | select | join(',') }}",
    "{% if 'prod' in [typo, 'x'] %}y{% endif %}",
    "{% if typo is true %}y{% endif %}",
    "{% for group in typo | groupby('site') %}y{% endfor %}",
    "{% for n in range(1, typo) %}{{ n }}{% endfor %}",
]
passed = []
for text in ["{{ typo }}"] if rig.CONTROL else templates:
    (rig.DIR / "in").write_text(text)
    if node.tool("render", "in:out", check=False).returncode == 0:
        passed.append(text)
rig.verdict(passed, f"these rendered: {passed}")

"""Fills a node that may open 1,024 files with clients, and gives its metrics to the shipped alert rules.

The metrics are replayed for 20 minutes through `promtool test rules`, with counters that go on
rising. The control has a limit of 4,096. Needs `promtool` and `prlimit`, and $TIDEWATER_SRC.
"""

import contextlib
import json
import os
import re
import resource

import rig

LIMIT = 4096 if rig.CONTROL else 1024
RULES = os.path.join(os.path.abspath(os.environ["TIDEWATER_SRC"]), "deploy/prometheus/alerts.yml")

resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT + 100, LIMIT + 100))
monitor = rig.Node(2)
node = rig.Node(1, flags=[f"--listen-metrics-urls={monitor.url}"])
node.program = ["prlimit", f"--nofile={LIMIT}", *node.program]
node.start().ready()


def scrape():
    link = monitor.connect()
    link.request("GET", "/metrics")
    return dict(re.findall(r"^(\w+) (\S+)$", link.getresponse().read().decode(), re.MULTILINE))


clients, most_open = [], 0
for number in range(LIMIT):
    # Each keeps a watch open, so that none is closed as idle.
    with contextlib.suppress(OSError):
        link = node.send("watch", {"create_request": {"key": rig.b64("key")}})
        clients.append((link, link.getresponse()))
    if number % 16 == 0:
        most_open = max(most_open, int(scrape()["process_open_fds"]))

# The rules are given the peak.
figures = scrape() | {"process_open_fds": most_open}
turned_away = int(figures["tidewater_connections_turned_away_total"])
assert turned_away > 0, "no client was turned away"
rising = "tidewater_connections_turned_away_total"
series = [
    {
        "series": f'{name}{{job="tidewater",instance="n1"}}',
        "values": f"{value}+{100 * (name == rising)}x20",
    }
    for name, value in figures.items()
]
expects_none = {"expr": 'ALERTS{alertstate="firing"}', "eval_time": "20m", "exp_samples": []}
test = {"interval": "1m", "input_series": series, "promql_expr_test": [expects_none]}
(rig.DIR / "test.yml").write_text(json.dumps({"rule_files": [RULES], "tests": [test]}))
done = rig.run("promtool", "test", "rules", "test.yml", check=False)
firing = re.findall(r'alertname="(\w+)"', done.stdout + done.stderr)
assert firing or done.returncode == 0, done.stderr
rig.verdict(
    not firing,
    f"{turned_away} clients were turned away with {figures['process_open_fds']} of {LIMIT} files "
    f"open; alerts: {', '.join(firing) or 'none'}",
)

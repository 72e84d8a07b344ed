#!/usr/bin/env python3
"""Writes the journal's indexes, one for each area, from the first lines of its entries.

With --check it writes nothing, and fails if an index is out of date.
"""

import argparse
import os
import re
import sys
from dataclasses import dataclass
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
AREAS = {
    "performance": "Goals and full-size measurements",
    "consensus": "Consensus and failover",
    "replicas": "Replicas and sites",
    "leases": "Leases and locks",
    "storage": "Storage and starting",
    "watches": "History and watches",
    "recovery": "Identity, old disks and repair",
    "backup": "Backup, restore, import and takeover",
    "overload": "Overload and memory",
    "serving": "Serving clients",
    "security": "Security",
    "clients": "Client libraries",
    "discovery": "Service discovery",
    "operations": "Commands, deployment and releases",
    "testing": "Testing",
}
HEAD = re.compile(
    r"# (?P<title>.+)\n\n"
    r"> Area: (?P<area>\w+)\. Status: (?P<status>current|superseded|rejected)\. "
    r"Result: (?P<result>.+)\n"
)
EXAMPLE = "# TITLE\n\n> Area: AREA. Status: current|superseded|rejected. Result: ONE LINE."
LINK = re.compile(r"\[([^]]*)\]\([^)]*\)")


@dataclass
class Entry:
    path: Path
    title: str
    area: str
    status: str
    result: str


def read(path: Path) -> Entry:
    head = HEAD.match(path.read_text(encoding="utf-8"))
    if not head or head["area"] not in AREAS:
        sys.exit(f"{path} must begin:\n\n{EXAMPLE}\n\nThe areas are {', '.join(AREAS)}.")
    bugs = JOURNAL / "bugs" / head["area"]
    if path.parent not in (JOURNAL, bugs):
        sys.exit(f"{path} belongs in {JOURNAL}, or if it is a bug in {bugs}")
    return Entry(path, **head.groupdict())


def index(path: Path, title: str, entries: list[Entry]) -> str:
    lines = [f"# {title}", "", "Written by `scripts/index-journal.py`.", ""]
    lines += ["| Entry | Result | Status |", "|---|---|---|"]
    for entry in entries:
        link = f"[{entry.title}]({os.path.relpath(entry.path, path.parent)})"
        result = LINK.sub(r"\1", entry.result).removesuffix(".").replace("|", r"\|")
        lines.append(f"| {link} | {result} | {entry.status} |")
    return "\n".join(lines) + "\n"


def indexes() -> dict[Path, str]:
    paths = sorted([*JOURNAL.glob("*.md"), *JOURNAL.glob("bugs/**/*.md")])
    entries = [read(path) for path in paths if path.name != "README.md"]
    texts = {}
    for area, title in AREAS.items():
        decisions = [it for it in entries if it.area == area and it.path.parent == JOURNAL]
        bugs = [it for it in entries if it.area == area and it.path.parent != JOURNAL]
        for path, kind, listed in [
            (JOURNAL / "index" / f"{area}.md", "decisions", decisions),
            (JOURNAL / "bugs" / area / "README.md", "bugs", bugs),
        ]:
            if listed:
                texts[path] = index(path, f"{title}: {kind}", listed)
    return texts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    check = parser.parse_args().check
    for path, text in indexes().items():
        if path.exists() and path.read_text(encoding="utf-8") == text:
            continue
        if check:
            sys.exit(f"{path} is out of date: run scripts/index-journal.py")
        path.write_text(text, encoding="utf-8")
        print(f"wrote {path.relative_to(JOURNAL.parent)}")


if __name__ == "__main__":
    main()

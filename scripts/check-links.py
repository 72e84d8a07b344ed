#!/usr/bin/env python3
"""Fails if a link in Markdown, or a page that source code names, leads to no file or heading."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parent.parent
FENCED = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
MENTION = re.compile(r"\b(?:docs|journal)/[\w./-]+\.(?:md|patch)(?:#[\w-]+)?")


def prose(path: Path) -> str:
    """The page without its blocks of code, with every line in its place."""
    return FENCED.sub(lambda block: "\n" * block[0].count("\n"), path.read_text(encoding="utf-8"))


@cache
def anchors(path: Path) -> set[str]:
    """The names that GitHub gives the page's headings."""
    seen: Counter[str] = Counter()
    names = set()
    for heading in HEADING.findall(prose(path)):
        name = re.sub(r"\]\([^)]*\)|[^\w\- ]", "", heading).strip().lower().replace(" ", "-")
        names.add(f"{name}-{seen[name]}" if seen[name] else name)
        seen[name] += 1
    return names


def references(path: Path) -> Iterator[tuple[int, str, Path]]:
    """Each reference's line and text, and the folder that it is relative to."""
    if path.suffix == ".md":
        for number, line in enumerate(prose(path).split("\n"), 1):
            for link in LINK.findall(CODE.sub("", line)):
                yield number, link, path.parent
    elif path.suffix != ".patch":
        text = path.read_text(encoding="utf-8", errors="replace")
        for mention in MENTION.finditer(text):
            yield text.count("\n", 0, mention.start()) + 1, mention[0], ROOT


def problems(path: Path) -> Iterator[str]:
    for number, reference, folder in references(path):
        file, _, anchor = reference.partition("#")
        target = (folder / unquote(file)).resolve() if file else path
        place = f"{path.relative_to(ROOT)}:{number}"
        if not target.exists():
            yield f"{place}: no such file: {reference}"
        elif anchor and target.suffix == ".md" and anchor not in anchors(target):
            yield f"{place}: no such heading: {reference}"


def main() -> None:
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
    paths = [ROOT / name for name in names if (ROOT / name).is_file()]
    found = [problem for path in paths for problem in problems(path)]
    if found:
        sys.exit("\n".join(found))


if __name__ == "__main__":
    main()

"""Cargo.lock should have no protobuf before 3.7.2, which RUSTSEC-2024-0437 names.

Control: the same for rusqlite before 0.41, and RUSTSEC-2026-0459.
"""

import tomllib
from pathlib import Path

import rig

name, fixed = ("rusqlite", [0, 41]) if rig.CONTROL else ("protobuf", [3, 7, 2])
packages = tomllib.loads((Path(__file__).parents[3] / "Cargo.lock").read_text())["package"]
versions = [it["version"] for it in packages if it["name"] == name]
is_named = any([*map(int, it.split("."))] < fixed for it in versions)
rig.verdict(is_named, f"{name} is at {versions}")

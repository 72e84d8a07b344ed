"""A project outside the checkout installs the package, and runs the examples of its page."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import TestCase

from rig import dev_cluster

ROOT = Path(__file__).resolve().parents[3]
DOCUMENTED_ENDPOINTS = "127.0.0.1:2379,127.0.0.1:2381"


class InstallTest(TestCase):
    def setUp(self) -> None:
        self.project = Path(self.enterContext(TemporaryDirectory()))

    def output(self, *command: str | Path) -> str:
        return subprocess.check_output(command, cwd=self.project, text=True, timeout=300)

    def check_examples(self, source: str | Path) -> None:
        python = self.project / "venv/bin/python"
        self.output(sys.executable, "-m", "venv", "--without-pip", "venv")
        self.output(sys.executable, "-m", "pip", "--python", python, "install", "-q", source)
        self.assertTrue(list(self.project.glob("venv/lib/*/site-packages/tidewater/py.typed")))
        page = (ROOT / "docs/python.md").read_text()
        examples = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
        with dev_cluster(3) as cluster:
            for example, printed in zip(examples, ["settled 2", "settled 3"], strict=True):
                self.assertIn(DOCUMENTED_ENDPOINTS, example)
                program = example.replace(DOCUMENTED_ENDPOINTS, ",".join(cluster.endpoints))
                self.assertIn(printed, self.output(python, "-I", "-c", program))

    def test_from_a_wheel(self) -> None:
        self.output(sys.executable, "-m", "pip", "wheel", "-q", "--no-deps", ROOT / "python")
        [wheel] = self.project.glob("*.whl")
        self.check_examples(wheel)

    def test_from_a_git_url(self) -> None:
        # A repository of the test's own has the changes that are not committed yet.
        shutil.copytree(ROOT / "python", self.project / "repository/python")
        git = ["git", "-C", "repository", "-c", "user.name=test", "-c", "user.email=test@localhost"]
        self.output(*git, "init", "-q")
        self.output(*git, "add", ".")
        self.output(*git, "commit", "-qm", "Add the package")
        self.check_examples(f"git+file://{self.project}/repository#subdirectory=python")

"""Runs one case of the programs in go/ and rust/: compiled.py go|rust CASE [ARGUMENT...]"""

import os
import sys

program = f"{sys.argv[1]}-cases"
os.execvp(program, [program, *sys.argv[2:]])

"""Runs one case of the program in go/: compiled.py go CASE [ARGUMENT...]"""

import os
import sys

program = f"{sys.argv[1]}-cases"
os.execvp(program, [program, *sys.argv[2:]])

"""One node of eight cores has a ulimit, and its default quota. It should refuse puts, not abort.

`d`: `ulimit -d` of 768 MiB, and five rounds of fill, rewrite and delete. Control: two cores.
"""

import os
import sys

FLAGS = {
    "d": "-cores 8 -kind data -mem 768 -value 100 -rounds 5",
    "d control": "-cores 2 -kind data -mem 768 -value 100 -rounds 5",
}
os.environ.pop("MALLOC_ARENA_MAX", None)
os.execvp("refill", ["refill", *FLAGS[" ".join(sys.argv[1:])].split()])

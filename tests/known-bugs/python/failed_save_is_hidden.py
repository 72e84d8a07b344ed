"""Under blocking `assign`, one partition's work returns, and another's last save then raises.

`assign` should raise that error. Control: `stop` ends both.
"""

import common
import rig

PROGRAM = """
    import sys, threading, time, tidewater
    stop = threading.Event()
    def work(number, grant, stopping):
        if number:
            stopping.wait()
            raise OSError("the save failed")
        time.sleep(0.5)
        if sys.argv[2] == "True":
            stop.set()
            stopping.wait()
    session = tidewater.Client(sys.argv[1]).join(ttl=30)
    try:
        session.assign("/q", 2, work, gather=0, stop=stop)
        print("ended cleanly")
    except OSError:
        print("ended with the error")
"""
[node] = rig.cluster(1)
[line] = common.Program(PROGRAM, node.url, rig.CONTROL).must_say("ended").lines("ended")
rig.verdict(line == "ended cleanly", f"assign {line}")

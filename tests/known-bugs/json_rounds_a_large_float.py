"""A lease id past 2^53 that is written as a float should be taken exactly. Control: an integer."""

import json

from rig import CONTROL, cluster, verdict

ID = "9007199254740995"
[node] = cluster(1)
link = node.connect()
link.request("POST", "/v3/lease/grant", f'{{"TTL": 60, "ID": {ID}{"" if CONTROL else ".0"}}}')
granted = json.loads(link.getresponse().read()).get("ID", ID)
verdict(granted != ID, f"a grant of lease {ID} gave {granted}")

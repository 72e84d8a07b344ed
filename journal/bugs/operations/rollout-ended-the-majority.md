# A rollout deleted a third pod of five

> Area: operations. Status: current. Result: Kubernetes' rolling update is off, and a script evicts one pod at a time.

**Found by** applying the manifests to Kubernetes 1.34's API server and controllers, with two pods not ready (public-4).

**Cause.** With `podManagementPolicy: Parallel`, a rolling update starts at the highest pod and ignores the lower ones. The controller
deletes pods directly, so the disruption budget does not apply.

| Option | Verdict |
|---|---|
| `OrderedReady` | Passes the script, but creates no second pod until the first is ready, which takes a majority. No cluster would be founded, or return after losing its pods |
| `rollingUpdate.maxUnavailable: 1` | Behind a feature gate in 1.34. Since kubernetes/kubernetes#137666 it does not count old pods that are down, which is this case. Not run |
| `OnDelete`, and evictions | Chosen. The API server itself refuses an eviction while another member is down |

`deploy/kubernetes/rollout.sh` makes the evictions. Against the same controllers, with a stand-in for the kubelet, it took nothing while two
pods or one were down, then replaced four in turn, and the fifth in a second run. An eviction by hand beside a pod that was down was refused.

**Cost.** An apply no longer restarts anything, and `kubectl rollout status` does not work with `OnDelete`.

#!/usr/bin/env bash
# Usage: rollout.sh [LOWEST]
#
# Replaces each pod that is older than the StatefulSet, from the highest number down to LOWEST
# (default 0). It takes a pod only while every member is available, and by eviction, so that the API
# server also holds it to the disruption budget. It is safe to interrupt, and to run again.
set -euo pipefail
lowest=${1:-0}
if (($# > 1)) || [[ ! $lowest =~ ^(0|[1-9][0-9]*)$ ]]; then
  echo "usage: rollout.sh [LOWEST]" >&2
  exit 2
fi
namespace=${NAMESPACE:-tidewater}
members=statefulset/tidewater

field() { # OBJECT PATH
  kubectl --namespace "$namespace" get "$1" --ignore-not-found --output "jsonpath={$2}"
}

await() { # OBJECT PATH VALUE
  until [[ $(field "$1" "$2") == "$3" ]]; do sleep 1; done
}

await_every_member() {
  echo "waiting until all $replicas members are available"
  await "$members" .status.availableReplicas "$replicas"
}

evict() { # POD
  printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}}' "$1" |
    kubectl create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" --filename - >/dev/null
}

replicas=$(field "$members" .spec.replicas)
: "${replicas:?the namespace $namespace has no $members}"
generation=$(field "$members" .metadata.generation)
await "$members" .status.observedGeneration "$generation"
revision=$(field "$members" .status.updateRevision)
revision_label=.metadata.labels.controller-revision-hash

for ((n = replicas - 1; n >= lowest; n--)); do
  pod=tidewater-$n
  [[ $(field "pod/$pod" "$revision_label") != "$revision" ]] || continue
  await_every_member
  echo "replacing $pod"
  until evict "$pod"; do sleep 5; done
  await "pod/$pod" "$revision_label" "$revision"
  await "pod/$pod" '.status.conditions[?(@.type=="Ready")].status' True
done
await_every_member

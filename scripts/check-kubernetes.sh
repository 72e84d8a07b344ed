#!/usr/bin/env bash
# Usage: check-kubernetes.sh ARCHIVE
#
# Builds the archive's image, and applies its manifests to a real API server that runs on Tidewater.
# Kubernetes' controllers make the pods. This script stands in for the kubelet, and runs each pod's
# command in the image with an address of its own, as its user, with a read-only root.
#
# Needs root, kube-apiserver, kube-controller-manager, kubectl, buildah, dnsmasq, ip, jq, curl and
# openssl. It all happens in private namespaces, which end with the script.
set -euo pipefail
archive=$(realpath "${1:?usage: check-kubernetes.sh ARCHIVE}")
if (($$ != 1)); then
  scratch=$(mktemp -d)
  trap 'rm -r "$scratch"' EXIT
  unshare --net --mount --pid --fork --kill-child --mount-proc "$(realpath "$0")" "$archive" "$scratch"
  exit
fi
cd "$2"
trap '(($? == 0)) || tail -n 15 ./*.log' EXIT
tar -xzf "$archive" --strip-components=1
members=(0 1 2 3 4)
declare -A pids

eventually() {
  local deadline=$((SECONDS + 120))
  until "$@" >attempt.log 2>&1; do
    ((SECONDS < deadline)) || { echo "never succeeded: $*" >&2 && return 1; }
    sleep 0.5
  done
}

build_image() {
  local buildah=(buildah --root "$PWD/images" --runroot "$PWD/images" --storage-driver vfs)
  "${buildah[@]}" build --quiet --isolation chroot -f deploy/docker/Dockerfile -t tidewater .
  image=$("${buildah[@]}" mount "$("${buildah[@]}" from --pull-never tidewater)")
  mkdir -p "$image"/{dev,proc,etc/tidewater}
  # As in a pod, the members' names resolve only through the search list.
  printf 'nameserver 10.88.0.1\nsearch cluster.local\noptions ndots:5\n' >"$image/etc/resolv.conf"
}

make_network() {
  mount -t tmpfs tmpfs /run
  mount --bind "$image/etc/resolv.conf" /etc/resolv.conf
  ip link set lo up
  ip link add pods up type bridge
  ip address add 10.88.0.1/24 dev pods
  for n in "${members[@]}"; do
    ip netns add "pod$n"
    ip link add "pod$n" up master pods type veth peer name eth0 netns "pod$n"
    ip -n "pod$n" address add "10.88.0.1$n/24" dev eth0
    ip -n "pod$n" link set eth0 up
    echo "10.88.0.1$n tidewater-$n.members.tidewater.svc.cluster.local"
  done >hosts
  dnsmasq --no-daemon --conf-file=/dev/null --no-resolv --no-hosts --local=/#/ --addn-hosts=hosts 2>dns.log &
}

start_control_plane() {
  ./tidewater serve 2>store.log &
  local token
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >tokens.csv
  openssl genrsa -out accounts.pem
  kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=10.88.0.1 \
    --service-cluster-ip-range=10.96.0.0/24 --cert-dir=api --token-auth-file=tokens.csv --authorization-mode=RBAC \
    --service-account-issuer=test --service-account-{,signing-}key-file=accounts.pem 2>api.log &
  export KUBECONFIG=$PWD/kubeconfig KUBECACHEDIR=$PWD/cache
  kubectl config set-cluster test --server=https://127.0.0.1:6443 --certificate-authority=api/apiserver.crt
  kubectl config set-credentials admin --token="$token"
  kubectl config set-context test --cluster=test --user=admin --namespace=tidewater
  kubectl config use-context test
  eventually kubectl get --raw=/readyz
  kube-controller-manager --kubeconfig=kubeconfig --leader-elect=false --secure-port=0 2>controllers.log &
}

start_pod() {
  local n=$1 pod=tidewater-$1 settings args user
  eventually kubectl get pod "$pod"
  kubectl get pod "$pod" -o json | jq .spec >spec.json
  mapfile -t args < <(jq -r --arg pod "$pod" '.containers[0].args[] | gsub("\\$\\(POD_NAME\\)"; $pod)' spec.json)
  mapfile -t settings < <(jq -r '.containers[0].envFrom[].configMapRef.name' spec.json |
    xargs -n 1 kubectl get --ignore-not-found -o json configmap | jq -r '.data | to_entries[] | "\(.key)=\(.value)"')
  user=$(jq -r '.securityContext | "\(.runAsUser):\(.runAsGroup)"' spec.json)
  mkdir -p "volume$n"
  chown -R "$user" "volume$n" certs/secret
  # shellcheck disable=SC2016 # The inner shell expands them.
  ip netns exec "pod$n" env "${settings[@]}" sh -ec '
    mount --bind -o ro "$0" "$0"
    mount -t proc proc "$0/proc"
    mount --bind /dev "$0/dev"
    mount --bind -o ro certs/secret "$0/etc/tidewater"
    mount --bind "$1" "$0/var/lib/tidewater"
    shift
    exec setpriv --no-new-privs chroot "$@"' \
    "$image" "volume$n" --userspec="$user" "$image" /usr/local/bin/tidewater "${args[@]}" 2>>"$pod.log" &
  pids[$n]=$!
}

delete_pod() {
  kill "${pids[$1]}"
  wait "${pids[$1]}"
  kubectl delete pod "tidewater-$1"
}

probe() { # MEMBER KIND
  local path
  path=$(jq -r ".containers[0].${2}Probe.httpGet.path" spec.json)
  curl --silent --fail --noproxy '*' "http://10.88.0.1$1:2381$path"
}

as_root() {
  ./tidewater "$@" --endpoints https://tidewater-0.members.tidewater.svc:2379 \
    --cacert certs/client-ca.pem --cert certs/root.pem --key certs/root.key
}

build_image
make_network
start_control_plane
deploy/kubernetes/make-certificates.sh certs 2>certificates.log
kubectl apply --validate=strict --warnings-as-errors -k deploy/kubernetes
kubectl create configmap tidewater-first-start --from-literal=ETCD_INITIAL_CLUSTER_STATE=new
kubectl create secret generic tidewater-tls --from-file=certs/secret

echo "== Four of five are alive, and found nothing"
for n in 0 1 2 3; do start_pod "$n"; done
eventually probe 3 liveness
if probe 0 readiness; then exit 1; fi

echo "== The fifth founds the cluster"
start_pod 4
for n in "${members[@]}"; do eventually probe "$n" readiness; done
as_root put kept yes

echo "== A rolling restart, to the state existing"
kubectl delete configmap tidewater-first-start
sed -i /ALLOWED_CN/d deploy/kubernetes/kustomization.yaml
kubectl apply -k deploy/kubernetes
eventually kubectl wait statefulset/tidewater --for=jsonpath='{.status.observedGeneration}'=2
for n in 4 3 2 1 0; do
  delete_pod "$n"
  start_pod "$n"
  eventually probe "$n" readiness
done
grep -qaz STATE=existing "/proc/${pids[0]}/environ"

echo "== A member loses its volume"
kubectl delete pvc data-tidewater-0 --wait=false
delete_pod 0
rm -r volume0
start_pod 0
eventually probe 0 readiness
eventually as_root status
as_root status
[[ $(as_root get kept) == yes ]]
echo "The manifests passed."

# See docs/deploying.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidewater
resources:
  - namespace.yaml
  - network.yaml
  - members.yaml
  - edges.yaml
images:
  - name: tidewater
    newName: registry.example.com/tidewater
    newTag: 0.6.0
configMapGenerator:
  - name: tidewater
    literals:
      # Empty volumes found no cluster, unless the ConfigMap `tidewater-first-start` says so.
      - ETCD_INITIAL_CLUSTER_STATE=existing
      # Until `tidewater auth enable`, every certificate that is let in may do anything. Remove this then.
      - ETCD_CLIENT_CERT_ALLOWED_CN=root

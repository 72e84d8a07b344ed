# See docs/containers.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidewater
resources:
  - namespace.yaml
  - network.yaml
  - members.yaml
images:
  - name: tidewater
    newName: registry.example.com/tidewater
    newTag: 0.2.0-dev
configMapGenerator:
  - name: tidewater
    literals:
      # Change it to `existing` once the cluster has formed, so that empty volumes never found another.
      - ETCD_INITIAL_CLUSTER_STATE=new
      # Until `tidewater auth enable`, every certificate that is let in may do anything. Remove this then.
      - ETCD_CLIENT_CERT_ALLOWED_CN=root

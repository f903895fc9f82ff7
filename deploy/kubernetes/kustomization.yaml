# Five Afloat hosts. docs/start/kubernetes.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: afloat
resources: [namespace.yaml, services.yaml, hosts.yaml, operator.yaml]
# To give each host a second volume for its anchor, read anchor.yaml, and uncomment the next line.
# patches: [{path: anchor.yaml, target: {kind: StatefulSet}}]
configMapGenerator:
  - name: afloat-cluster
    files: [cluster.json]
images:
  - name: afloat
    newName: registry.example.com/afloat
    newTag: v2

# Five Afloat hosts, with their anchor in Kubernetes. docs/kubernetes.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: afloat
resources: [namespace.yaml, anchor.yaml, services.yaml, hosts.yaml, operator.yaml]
configMapGenerator:
  - name: afloat-cluster
    files: [cluster.json]
images:
  - name: afloat
    newName: registry.example.com/afloat
    newTag: v2

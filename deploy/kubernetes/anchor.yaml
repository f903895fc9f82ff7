# Each store keeps its anchor in a Lease, which it names and creates itself. So the role cannot list the names,
# and the namespace should hold no other program's Leases.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: afloat-host
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: afloat-anchor
rules:
  - apiGroups: [coordination.k8s.io]
    resources: [leases]
    verbs: [get, create, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: afloat-anchor
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: afloat-anchor}
subjects:
  - {kind: ServiceAccount, name: afloat-host}

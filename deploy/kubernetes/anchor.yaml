# Gives each host a second volume for its anchor. That volume must never be restored, cloned or reverted.
- op: add
  path: /spec/template/spec/containers/0/command/-
  value: --anchor-dir=/var/lib/afloat-anchor
- op: add
  path: /spec/template/spec/containers/0/volumeMounts/-
  value: {name: anchor, mountPath: /var/lib/afloat-anchor}
- op: add
  path: /spec/volumeClaimTemplates/-
  value:
    metadata:
      name: anchor
      labels: {velero.io/exclude-from-backup: "true"}
    spec:
      accessModes: [ReadWriteOnce]
      resources:
        requests: {storage: 1Gi}

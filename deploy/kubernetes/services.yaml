# This gives each host the name that cluster.json has. A host needs its peers in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: hosts
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: afloat}
  ports:
    - {name: client, port: 7001}
    - {name: raft, port: 7101}
    - {name: admin, port: 7201}
---
# Clients connect here. A door serves every group that has a leader, also while its own host is not ready.
# To leave such doors out would turn one group without a leader into an outage of all.
apiVersion: v1
kind: Service
metadata:
  name: afloat
spec:
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: afloat}
  ports:
    - {name: client, port: 7001}

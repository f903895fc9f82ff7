# This pod holds the operator's certificate. It serves the console, and operators run their commands in it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: operator
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: afloat-operator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: afloat-operator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: console
          image: afloat
          command: [/usr/bin/afloat, console, --port=7300]
          env:
            - {name: AFLOAT_CLUSTER, value: /etc/afloat/cluster/cluster.json}
          resources:
            requests: {cpu: 50m, memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/afloat/cluster}
            - {name: certs, mountPath: /etc/afloat/certs/operator}
      volumes:
        - name: cluster
          configMap: {name: afloat-cluster}
        - name: certs
          secret: {secretName: afloat-operator}

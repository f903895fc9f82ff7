apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: afloat
spec:
  replicas: 5
  # A pod's ordinal is its host's id.
  ordinals: {start: 1}
  serviceName: hosts
  # No host becomes ready before a majority runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: afloat}
  template:
    metadata:
      labels: {app.kubernetes.io/name: afloat}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The host has a minute to hand over its groups. The door then has 15 s to answer its clients.
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: afloat}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: afloat}
      containers:
        - name: host
          image: afloat
          command:
            - /usr/bin/afloat
            - supervise
            - --release=v2=/usr/bin/afloat
            - --release=v1=/usr/bin/afloat-v1
            - --state=/var/lib/afloat/release
            - --
            - host
            - --id=$(HOST_ID)
            - --cluster=/etc/afloat/cluster/cluster.json
            - --data=/var/lib/afloat/store
            - --listen-client=[$(POD_IP)]:7001
            - --listen-raft=[$(POD_IP)]:7101
            - --listen-admin=[$(POD_IP)]:7201
          env:
            - {name: HOST_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: client, containerPort: 7001}
            - {name: raft, containerPort: 7101}
            - {name: admin, containerPort: 7201}
          # The admin port stays closed while the store opens.
          startupProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /healthz}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # The mark is in the pod's /dev/shm, which outlives a restart of the container.
          volumeMounts:
            - {name: data, mountPath: /var/lib/afloat}
            - {name: cluster, mountPath: /etc/afloat/cluster}
            # A commit's rehearsal copies some groups' states here.
            - {name: scratch, mountPath: /tmp}
            # Each host sees only its own key.
            - {name: certs, mountPath: /etc/afloat/certs, subPathExpr: $(HOST_ID), readOnly: true}
      volumes:
        - name: scratch
          emptyDir: {}
        - name: cluster
          configMap: {name: afloat-cluster}
        - name: certs
          projected:
            sources:
              - secret:
                  name: afloat-host-1
                  items: [{key: ca.crt, path: 1/host-1/ca.crt}, {key: tls.crt, path: 1/host-1/tls.crt}, {key: tls.key, path: 1/host-1/tls.key}]
              - secret:
                  name: afloat-host-2
                  items: [{key: ca.crt, path: 2/host-2/ca.crt}, {key: tls.crt, path: 2/host-2/tls.crt}, {key: tls.key, path: 2/host-2/tls.key}]
              - secret:
                  name: afloat-host-3
                  items: [{key: ca.crt, path: 3/host-3/ca.crt}, {key: tls.crt, path: 3/host-3/tls.crt}, {key: tls.key, path: 3/host-3/tls.key}]
              - secret:
                  name: afloat-host-4
                  items: [{key: ca.crt, path: 4/host-4/ca.crt}, {key: tls.crt, path: 4/host-4/tls.crt}, {key: tls.key, path: 4/host-4/tls.key}]
              - secret:
                  name: afloat-host-5
                  items: [{key: ca.crt, path: 5/host-5/ca.crt}, {key: tls.crt, path: 5/host-5/tls.crt}, {key: tls.key, path: 5/host-5/tls.key}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
# A pod is ready only while each of its groups can count on it, so this takes one replica of a group at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: afloat
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: afloat}

apiVersion: v1
kind: Namespace
metadata:
  name: afloat
  labels:
    pod-security.kubernetes.io/enforce: restricted

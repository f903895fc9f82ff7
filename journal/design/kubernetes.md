# The Kubernetes recipe

**Decision:** plain manifests for a StatefulSet, with the anchor in Leases, tested on a real control plane with processes for pods.
**It holds**, as far as it was run: no kubelet or container runtime was.
**Code:** `deploy/kubernetes`, `anchor/kubernetes`, `test/e2e/kubernetes_test.go`, `test/e2e/kubelet_test.go`.

These choices were made by argument, and held to the test. [anchor.md](anchor.md) says why the object is a Lease.

- **No client-go, and no sidecar.** Three REST calls need neither. The URL spells out the server, the authority and the token, so nothing can find a cluster by default.
- **No shell in the pod.** Ordinals begin at 1, and the label `pod-index` is the host's id.
- **The mark is in `/dev/shm`.** An `emptyDir` in memory is writable by all and not sticky, so it would not count as a runtime folder.
- **Each pod mounts only its own key,** by a subpath. A renewal therefore takes a rolling restart. Mounting all five would renew in place, and let any host pass for the others.
- **The clients' Service ignores readiness.** A host is not ready while any of its groups lacks a leader. With five hosts and five replicas, one such group would have removed every endpoint.
- **Zones in `cluster.json` are nominal.** Every group is on all five hosts, and the scheduler spreads those. A larger fleet needs a StatefulSet for each zone, which is not built.

The test runs in a network namespace with only loopback. So the API server can have port 443 and its usual name, the manifests need no rewriting, and no other cluster is within reach.
It is in the third tier, since the control plane is a download of 130 MB.

In four runs no answer was wrong and no request failed. The slowest took 7.6 to 7.9 s, with all five hosts stopped and started in between.
As a control, `--anchor` was deleted from the manifest. The three rescheduled hosts were then still not ready when the test's three minutes ended.

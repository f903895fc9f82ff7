//go:build kubernetes && linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/kv"
)

const manifests = "../../deploy/kubernetes"

// controlPlane is a real API server, controller manager and scheduler, with five nodes that exist only as objects.
type controlPlane struct {
	shell
	dir, kubeconfig, authority string
	// pods are those that run, and addresses has the latest of each name. started counts all that have run.
	pods      map[string]*pod
	addresses sync.Map
	started   int
}

// startControlPlane demands a network that has only loopback, so that nothing in the test can reach another cluster.
func startControlPlane(s shell) *controlPlane {
	interfaces, err := net.Interfaces()
	if s.check(err); slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }) {
		s.Fatal("this test needs namespaces of its own; run `make test-kubernetes`")
	}
	s.succeeds("ip", "link", "set", "lo", "up")
	e := s.startEtcd()
	k := &controlPlane{shell: s, dir: s.TempDir(), authority: e.cert, pods: map[string]*pod{}}
	k.kubeconfig = filepath.Join(k.dir, "kubeconfig")
	k.writeFile(k.kubeconfig, fmt.Appendf(nil, `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": "https://127.0.0.1", "certificate-authority": %q}}],
		"users": [{"name": "test", "user": {"token": "admin"}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "afloat"}}]}`, e.cert))
	users := filepath.Join(k.dir, "users.csv")
	k.writeFile(users, []byte("admin,admin,admin,system:masters\n"))
	s.runIsolated("kube-apiserver", "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none", "--secure-port=443",
		"--etcd-servers", "https://"+e.client, "--etcd-cafile", e.cert, "--etcd-certfile", e.cert, "--etcd-keyfile", e.key,
		"--tls-cert-file", e.cert, "--tls-private-key-file", e.key, "--token-auth-file", users, "--authorization-mode=RBAC", "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=https://kubernetes.default.svc", "--service-account-key-file", e.key, "--service-account-signing-key-file", e.key)
	s.eventually("the API server is ready", func() bool { return k.kubectlCommand("get --raw /readyz").Run() == nil })
	common := []any{"--kubeconfig", k.kubeconfig, "--leader-elect=false", "--secure-port=0"}
	s.runIsolated("kube-scheduler", common...)
	s.runIsolated("kube-controller-manager", append(common, "--root-ca-file", e.cert, "--flex-volume-plugin-dir", s.TempDir(), "--controllers=*,-node-lifecycle-controller")...)
	for n := 1; n <= 5; n++ {
		k.create(`{"apiVersion": "v1", "kind": "Node", "status": {"allocatable": {"cpu": "4", "memory": "8Gi", "pods": "10"}},
			"metadata": {"name": "node-%d", "labels": {"kubernetes.io/hostname": "node-%[1]d", "topology.kubernetes.io/zone": "zone-%d"}}}`, n, n%3)
	}
	for n := 1; n <= 10; n++ {
		k.create(`{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "volume-%d"},
			"spec": {"capacity": {"storage": "20Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}`, n)
	}
	k.kubectl("taint nodes --all node.kubernetes.io/not-ready-")
	return k
}

func (k *controlPlane) kubectlCommand(words string, args ...string) *exec.Cmd {
	cmd := k.isolated("kubectl", "--kubeconfig", k.kubeconfig, "--cache-dir", filepath.Join(k.dir, "cache"))
	cmd.Args = slices.Concat(cmd.Args, strings.Fields(words), args)
	return cmd
}

// kubectl returns the standard output of a command that must succeed.
func (k *controlPlane) kubectl(words string, args ...string) string {
	k.Helper()
	var complaint strings.Builder
	cmd := k.kubectlCommand(words, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		k.Fatalf("%v: %v\n%s", cmd, err, &complaint)
	}
	return string(out)
}

func (k *controlPlane) create(format string, args ...any) {
	file := filepath.Join(k.dir, "object.json")
	k.writeFile(file, fmt.Appendf(nil, format, args...))
	k.kubectl("create -f", file)
}

// operate runs a command in the operator's pod.
func (k *controlPlane) operate(args ...string) (string, error) {
	for name, p := range k.pods {
		if strings.HasPrefix(name, "operator-") {
			out, err := k.inPod(p, append([]string{"/usr/bin/afloat"}, args...)...).CombinedOutput()
			return string(out), err
		}
	}
	return "", errors.New("the operator's pod does not run")
}

func (k *controlPlane) mustOperate(args ...string) string {
	k.Helper()
	out, err := k.operate(args...)
	if err != nil {
		k.Fatalf("afloat %v: %v\n%s", args, err, out)
	}
	return out
}

func (k *controlPlane) awaitReady(hosts int) {
	k.Helper()
	k.eventually(fmt.Sprint(hosts, " hosts are ready"), func() bool { return k.syncPods() == hosts })
}

// install takes the steps of docs/start/kubernetes.md, and returns a client of the fleet.
func (k *controlPlane) install(anchored bool) *kv.Client {
	dir := filepath.Join(k.dir, "certs")
	k.succeeds(newProgram, "certs", "--cluster", manifests+"/cluster.json", "--dir", dir, "--address", "afloat.afloat.svc")
	recipe := filepath.Join(k.dir, "recipe")
	k.succeeds("cp", "-r", manifests, recipe)
	if anchored {
		k.succeeds("sed", "-i", "s/^# patches:/patches:/", filepath.Join(recipe, "kustomization.yaml"))
	}
	k.kubectl("apply --warnings-as-errors -k", recipe)
	for _, party := range []string{"host-1", "host-2", "host-3", "host-4", "host-5", "operator"} {
		k.kubectl("create secret generic", "afloat-"+party, "--from-file", filepath.Join(dir, party))
	}
	var token string
	k.eventually("the empty hosts answer", func() bool {
		if k.syncPods() > 0 {
			k.Fatal("an empty host is ready")
		} else if len(k.pods) < 6 {
			return false
		}
		out, _ := k.operate("init", "--dry-run")
		_, token, _ = strings.Cut(out, "\ntoken: ")
		return token != ""
	})
	k.mustOperate("init", "--token", strings.Fields(token)[0])
	k.awaitReady(5)
	k.mustOperate("rollout", "commit", "--yes")

	credential, err := certs.Load(filepath.Join(dir, "client"))
	k.check(err)
	client, err := kv.Dial(k.ctx, kv.ClientOptions{Addrs: []string{"afloat-1.hosts.afloat.svc:7001"}, TLS: credential.ClientConfig(), Dial: k.dial})
	k.check(err)
	k.Cleanup(func() { client.Close() })
	return client
}

func (k *controlPlane) dial(ctx context.Context, address string) (net.Conn, error) {
	name, port, _ := net.SplitHostPort(address)
	ip, known := k.addresses.Load(name)
	if !known {
		return nil, fmt.Errorf("no pod is named %s", name)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint(ip, ":", port))
}

func (k *controlPlane) evict(name string) (refusal string) {
	cmd := k.kubectlCommand("create -f - --raw", "/api/v1/namespaces/afloat/pods/"+name+"/eviction")
	cmd.Stdin = strings.NewReader(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "` + name + `"}}`)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Sprint(err, ": ", string(out))
	}
	return ""
}

func TestKubernetesReschedulesHostsWithNoOperator(t *testing.T) { rescheduleHosts(t, false) }

func TestKubernetesServesWithABareMajorityOfAnchoredHosts(t *testing.T) { rescheduleHosts(t, true) }

func rescheduleHosts(t *testing.T, anchored bool) {
	k := startControlPlane(newLoneShell(t))
	load := rig{shell: k.shell}.startTrafficWith(k.install(anchored))

	// The budget lets one host go, and no second while the first has nowhere to run.
	k.kubectl("cordon", k.pods["afloat-1"].Spec.NodeName)
	k.eventually("the budget allows an eviction", func() bool { return k.syncPods() == 5 && k.evict("afloat-1") == "" })
	k.awaitReady(4)
	if refusal := k.evict("afloat-2"); !strings.Contains(refusal, "disruption budget") {
		t.Fatalf("the second eviction ended with %q", refusal)
	}
	load.flows()
	k.kubectl("uncordon --selector kubernetes.io/hostname")
	k.awaitReady(5)

	// All five are rescheduled at once, and only three find a node. Without anchors they wait for the other two.
	k.kubectl("cordon node-4 node-5")
	k.kubectl("delete pods --wait=false --selector app.kubernetes.io/name=afloat")
	for n := 1; n <= 5; n++ {
		k.check(k.pods[fmt.Sprint("afloat-", n)].running.signal(syscall.SIGTERM))
	}
	if anchored {
		k.awaitReady(3)
		load.flows()
	} else {
		k.awaitReady(0)
	}
	k.kubectl("uncordon node-4 node-5")
	k.awaitReady(5)
	load.flows()

	before := k.started
	k.kubectl("rollout restart statefulset afloat")
	k.eventually("every host has been replaced", func() bool {
		ready := k.syncPods()
		if len(k.pods) < 5 { // The operator's pod is among them.
			t.Fatal("two hosts are down at once")
		}
		return ready == 5 && k.started == before+5
	})
	load.verify()
}

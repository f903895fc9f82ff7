package e2e

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/wire"
)

// process is a host that was started by hand, with its log in a file.
type process struct {
	shell
	log    string
	kill   func()
	signal func(os.Signal) error
	// stop sends SIGTERM, and waits for the exit.
	stop func()
}

func (s shell) spawn(args ...any) process {
	return s.spawnCommand(s.command(newProgram, append([]any{"host"}, args...)...))
}

func (s shell) spawnCommand(cmd *exec.Cmd) process {
	log, err := os.Create(filepath.Join(s.TempDir(), "log"))
	s.check(err)
	defer log.Close()
	cmd.Stderr = log
	s.check(cmd.Start())
	p := process{s, log.Name(), func() { cmd.Process.Signal(syscall.SIGKILL); cmd.Wait() }, cmd.Process.Signal, func() { cmd.Process.Signal(syscall.SIGTERM); cmd.Wait() }}
	s.Cleanup(func() {
		if p.kill(); s.Failed() {
			text, _ := os.ReadFile(p.log)
			s.Logf("the log of %v ends:\n%s", cmd, text[max(0, len(text)-2000):])
		}
	})
	return p
}

// awaitLine waits until one of some logs has a line with all the words.
func (s shell) awaitLine(logs []string, words ...string) {
	s.Helper()
	s.eventually(fmt.Sprintf("a log says %q", words), func() bool {
		for _, log := range logs {
			text, _ := os.ReadFile(log)
			for line := range strings.Lines(string(text)) {
				if !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(line, w) }) {
					return true
				}
			}
		}
		return false
	})
}

// spareHost returns addresses and a folder that no host has.
func (s shell) spareHost() fleet.Host {
	_, cluster := s.handMade(1)
	return cluster.Hosts[0]
}

// brittleLink forwards connections, and breaks each once it has carried some bytes towards addr.
func (s shell) brittleLink(addr string, bytes int64) (front string, breaks *atomic.Int64) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	s.check(err)
	s.Cleanup(func() { l.Close() })
	breaks = new(atomic.Int64)
	forward := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { io.Copy(near, far); near.Close() }()
		if _, err := io.CopyN(far, near, bytes); err == nil {
			breaks.Add(1)
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go forward(near)
		}
	}()
	return l.Addr().String(), breaks
}

// No connection to the new host lives to carry half the snapshot, so a transfer
// that began again after a break would never end.
func TestAHostJoinsByHandAndItsSnapshotResumesOverABreakingLink(t *testing.T) {
	const values, linkBytes = 12, 9 << 19
	r := newRig(t, local.Options{Hosts: 3, Groups: 1, Release: local.New, HostArgs: []string{"--keep-log", "2KiB"}})
	client, value := r.dial(), make([]byte, 1<<20)
	rand.Read(value) // which no dialect can shrink
	for i := range values {
		r.check(client.Set(r.ctx, fmt.Sprint("large-", i), value))
	}
	r.readOn(1, "large-0")
	written := r.replica(1).Last
	r.eventually("only a snapshot has the values", func() bool {
		r.check(client.Set(r.ctx, "filler", value))
		return min(r.replica(1).First, r.replica(2).First, r.replica(3).First) > written
	})

	h := r.spareHost()
	front, breaks := r.brittleLink(h.Raft, linkBytes)
	r.spawn("--id", 4, "--zone", "d", "--data", h.Data, "--runtime-dir", afloattest.RuntimeDir(t), "--cluster-name", r.Spec().Name,
		"--join", r.Hosts()[0].Admin+","+r.Hosts()[1].Admin, "--raft", front, "--listen-raft", h.Raft, "--client", h.Client, "--admin", h.Admin)
	r.eventually("the host has joined", func() bool { hosts := r.status().Hosts; return len(hosts) == 4 && hosts[3].Up })
	r.operate("group add-replica", "--group", 1, "--host", 4)
	if n := breaks.Load(); n < values<<20/linkBytes {
		t.Errorf("the link broke only %d times, so the snapshot came another way", n)
	}
	reader := hostClient(&redis.Options{Addr: h.Client, PoolSize: 1, ReadTimeout: patience})
	defer reader.Close()
	r.check(reader.ReadOnly(r.ctx).Err())
	for i := range values {
		if got, err := reader.Get(r.ctx, fmt.Sprint("large-", i)).Bytes(); err != nil || !bytes.Equal(got, value) {
			t.Fatalf("the new host has %d other bytes for value %d: %v", len(got), i, err)
		}
	}
}

func TestEachPairOfHostsSpeaksItsBestDialectAndAnotherClusterIsRefused(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 4, Groups: 4, ArgsByHost: map[afloat.HostID][]string{3: {"--dialect", "1"}}})
	for id := range afloat.HostID(3) {
		r.check(r.Start(r.ctx, id+1, local.New))
	}
	load := r.startTraffic()
	for peer, want := range map[afloat.HostID]string{2: "v2 in dialect 2", 3: "v2 in dialect 1", 4: "v1 in dialect 1"} {
		r.eventually(fmt.Sprintf("host 1 talks to host %d, on %s", peer, want), func() bool {
			report, err := r.Fleet().Report(r.ctx, 1)
			return err == nil && slices.ContainsFunc(report.Peers, func(p afloat.PeerStatus) bool {
				return p.Host == peer && p.Connected && p.MessagesReceived > 0 && fmt.Sprint(p.Release, " in dialect ", p.Dialect) == want
			})
		})
	}

	// Another cluster's file has, by mistake, our address for its own host 2.
	dir, other := r.handMade(3)
	listen := []string{other.Hosts[0].Raft, other.Hosts[1].Raft, other.Hosts[2].Raft}
	other.Hosts[1].Raft = r.Hosts()[1].Raft
	r.check(other.Save(dir + "/cluster.json"))
	for i, addr := range listen {
		r.spawn("--cluster", dir+"/cluster.json", "--id", i+1, "--listen-raft", addr, "--runtime-dir", afloattest.RuntimeDir(t))
	}
	token := r.initToken("--cluster", dir+"/cluster.json")
	r.refuses("cut short", newProgram, "init", "--token", token, "--cluster", dir+"/cluster.json", "--timeout", "5s")
	r.awaitLine([]string{r.LogFile(2)}, "refused a connection", `is of cluster \"by-hand\"`, r.Spec().Name)
	load.verify()
}

func TestHostsWithBadCertificatesAreRefusedAndGoodOnesNeedNoRestart(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(3)
	file, folder := dir+"/cluster.json", dir+"/certs"
	s.succeeds(newProgram, "certs", "--cluster", file, "--dir", folder)
	foreign := dir + "/foreign" // made now, since no second authority is made once the file names the first
	s.succeeds(newProgram, "certs", "--cluster", file, "--dir", foreign, "--host", 3)
	cluster.Certs = folder
	s.check(cluster.Save(file))
	runtime := afloattest.RuntimeDir(t)
	start := func(id int, args ...any) process {
		return s.spawn(append([]any{"--cluster", file, "--id", id, "--runtime-dir", runtime}, args...)...)
	}
	status := func() string {
		out, _ := s.command(newProgram, "status", "--cluster", file).Output()
		return string(out)
	}
	healthy := func() bool { return strings.Contains(status(), "yes: all 3 hosts are up") }
	peers, third := []string{start(1).log, start(2).log}, start(3)
	s.found("--cluster", file)
	s.eventually("the fleet is healthy", healthy)

	// Host 3 comes back with a bad certificate, and is given a good one while it runs.
	for _, bad := range []struct {
		reason string
		spoil  func()
	}{
		{"unknown authority", func() { s.succeeds("cp", foreign+"/host-3/tls.crt", foreign+"/host-3/tls.key", folder+"/host-3") }},
		{"has expired", func() { s.succeeds(newProgram, "certs", "--cluster", file, "--host", 3, "--valid-for", "1ns") }},
	} {
		third.kill()
		bad.spoil()
		third = start(3)
		s.awaitLine(peers, "WARN", "host 3", bad.reason)
		if st := status(); !strings.Contains(st, "NO: ") || !strings.Contains(st, bad.reason) {
			t.Errorf("status does not say %q:\n%s", bad.reason, st)
		}
		s.succeeds(newProgram, "certs", "--cluster", file, "--host", 3)
		s.eventually("the running host is let in", healthy)
	}

	// Our program will not pose as another host, so the test does that itself.
	s.check(os.CopyFS(fleet.HostCerts(dir+"/stolen", 2), os.DirFS(fleet.HostCerts(folder, 3))))
	h := s.spareHost()
	s.refuses("host 3", newProgram, "host", "--cluster", file, "--id", 2, "--certs", dir+"/stolen", "--runtime-dir", afloattest.RuntimeDir(t),
		"--data", h.Data, "--listen-raft", h.Raft, "--listen-client", h.Client, "--listen-admin", h.Admin)
	if refusal := s.greet(cluster, 3, 3); refusal != "" {
		t.Errorf("host 3 was refused under its own name: %s", refusal)
	}
	if refusal := s.greet(cluster, 3, 2); !strings.Contains(refusal, "was shown for host 2") {
		t.Errorf("host 3, posing as host 2, was told %q", refusal)
	}

	// A removed host's certificate is still good, but opens nothing.
	s.succeeds(newProgram, "certs", "--cluster", file, "--host", 4)
	s.spawn("--id", 4, "--zone", "zone-3", "--data", t.TempDir(), "--runtime-dir", runtime, "--cluster-name", cluster.Name, "--certs", folder,
		"--join", cluster.Hosts[0].Admin, "--raft", h.Raft, "--client", h.Client, "--admin", h.Admin)
	s.succeeds(newProgram, "host", "replace", "--cluster", file, "--host", 3, "--with", 4)
	s.eventually("the removed host is refused", func() bool { return strings.Contains(s.greet(cluster, 3, 3), "has been removed") })
	s.eventually("the fleet is healthy", healthy)
}

// greet shakes hands with host 1, showing one host's certificate and claiming
// to be some host. It returns the reason for which it was refused, if it was.
func (s shell) greet(cluster fleet.Cluster, holder, claimed afloat.HostID) string {
	s.Helper()
	credential, err := certs.Load(fleet.HostCerts(cluster.Certs, holder))
	s.check(err)
	conn, err := tls.Dial("tcp", cluster.Hosts[0].Raft, credential.PeerConfig())
	s.check(err)
	defer conn.Close()
	_, err = conn.Write(wire.AppendHello(nil, &wire.Hello{Cluster: cluster.Name, From: claimed, To: 1, Dialects: []uint16{1}, Protocol: 1, KeepsNotes: true}))
	s.check(err)
	answer, err := wire.ReadHello(conn)
	s.check(err)
	return answer.Refusal
}

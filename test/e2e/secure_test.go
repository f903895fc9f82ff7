package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/clients/goredis"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// handMade describes a cluster as an operator would, in a folder of its own.
func (s shell) handMade(hosts int) (dir string, cluster fleet.Cluster) {
	dir, cluster = s.TempDir(), fleet.Cluster{Name: "by-hand", Groups: 4}
	ports, release, err := local.ChoosePorts(0, hosts)
	s.check(err)
	s.Cleanup(release)
	for id := range afloat.HostID(hosts) {
		h := ports.Host(id + 1)
		h.Zone, h.Data = fmt.Sprint("zone-", h.ID), filepath.Join(dir, fmt.Sprint("store-", h.ID))
		cluster.Hosts = append(cluster.Hosts, h)
	}
	s.check(cluster.Save(filepath.Join(dir, "cluster.json")))
	return dir, cluster
}

// runHost runs a host with no supervisor. At the end of the test it must stop cleanly on SIGTERM.
func (s shell) runHost(program string, args ...any) {
	cmd := s.command(program, append([]any{"host", "--runtime-dir", afloattest.RuntimeDir(s.T), "--drain-timeout", "100ms"}, args...)...)
	cmd.Stderr = s.Output()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	s.check(cmd.Start())
	s.Cleanup(func() {
		if cmd.Wait(); !cmd.ProcessState.Success() {
			s.Errorf("a host ended with %v", cmd.ProcessState)
		}
	})
}

// inOwnNetwork returns a script that runs a program in a network namespace which lasts as long as the test, and has only loopback.
func (s shell) inOwnNetwork(program string) string {
	holder := s.command("unshare", "--map-root-user", "--net", "sh", "-c", "ip link set lo up && echo ready && exec sleep infinity")
	out, err := holder.StdoutPipe()
	s.check(err)
	if err = holder.Start(); err == nil {
		s.Cleanup(func() { holder.Wait() })
		_, err = out.Read(make([]byte, 1))
	}
	if err != nil {
		s.Skipf("this needs unshare, ip and namespaces: %v", err)
	}
	script := filepath.Join(s.TempDir(), "afloat")
	text := fmt.Sprintf("#!/bin/sh\nexec nsenter --target %d --user --net --preserve-credentials '%s' \"$@\"\n", holder.Process.Pid, program)
	// A shell writes it. A file that this process had open for writing might still be open in a child, and could not be run.
	s.succeeds("sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, script, text)
	return script
}

func TestAHostListensBeyondLoopbackOnlyIfGuardedOrToldTo(t *testing.T) {
	s := newShell(t)
	program := s.inOwnNetwork(newProgram)
	dir, _ := s.handMade(1)
	for _, port := range []string{"--listen-raft", "--listen-client", "--listen-admin"} {
		s.refuses("reachable from other machines", program,
			"host", "--cluster", dir+"/cluster.json", "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t), port, "0.0.0.0:0")
	}
	s.runHost(program, "--cluster", dir+"/cluster.json", "--id", 1, "--listen-client", "0.0.0.0:0", "--insecure")
	_, token, _ := strings.Cut(s.succeeds(program, "init", "--cluster", dir+"/cluster.json", "--dry-run"), "\ntoken: ")
	s.succeeds(program, "init", "--cluster", dir+"/cluster.json", "--token", strings.TrimSpace(token))
	s.eventually("the host serves", func() bool {
		out, _ := s.command(program, "status", "--cluster", dir+"/cluster.json", "--json").Output()
		return strings.Contains(string(out), `"healthy": true`)
	})
}

func TestAClusterWithCertificatesKeepsStrangersOut(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(3)
	file, folder := dir+"/cluster.json", dir+"/certs"
	s.succeeds(newProgram, "certs", "--cluster", file, "--dir", folder)
	s.check(os.WriteFile(dir+"/password", []byte("sesame\n"), 0o600))
	s.check(os.WriteFile(dir+"/host.json", fmt.Appendf(nil, `{"cluster": %q, "certs": %q, "password-file": %q, "id": 1, "pacing": false}`,
		file, folder, dir+"/password"), 0o600))
	s.runHost(oldProgram, "--config", dir+"/host.json")
	s.runHost(newProgram, "--config", dir+"/host.json", "--id", 2)
	s.runHost(newProgram, "--config", dir+"/host.json", "--id", 3, "--dialect", 1)
	s.found("--cluster", file, "--certs", folder)
	s.eventually("the hosts serve an operator", func() bool {
		out, _ := s.command(newProgram, "status", "--cluster", file, "--certs", folder, "--json").Output()
		return strings.Contains(string(out), `"healthy": true`)
	})

	s.refuses("hosts answers", newProgram, "status", "--cluster", file)
	for _, party := range []string{"client", "host-2"} {
		impostor := t.TempDir()
		s.check(os.CopyFS(fleet.OperatorCerts(impostor), os.DirFS(filepath.Join(folder, party))))
		s.refuses("operator's certificate", newProgram, "host", "drain", "--cluster", file, "--certs", impostor, "--host", 1)
	}

	credential, err := certs.Load(folder + "/client")
	s.check(err)
	addr := cluster.Hosts[0].Client
	client, err := kv.Dial(s.ctx, kv.ClientOptions{Addrs: []string{addr}, TLS: credential.ClientConfig(), Password: "sesame"})
	s.check(err)
	defer client.Close()
	s.check(client.Set(s.ctx, "secret", []byte("1")))
	for stranger, o := range map[string]*redis.Options{
		"no TLS":         {Addr: addr, Password: "sesame"},
		"no password":    {Addr: addr, TLSConfig: credential.ClientConfig()},
		"wrong password": {Addr: addr, TLSConfig: credential.ClientConfig(), Password: "barley"},
	} {
		o.MaxRetries = -1
		c := goredis.Wrap(redis.NewClient(o))
		if slots, err := c.ClusterShards(s.ctx).Result(); err == nil {
			t.Errorf("a client with %s was told %v", stranger, slots)
		}
		c.Close()
	}
}

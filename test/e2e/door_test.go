package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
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
	"github.com/afloat-raft/afloat/internal/cli/supervise"
	"github.com/afloat-raft/afloat/kv"
)

// connection is one connection to a client port. Unlike a client library, it never connects again.
type connection struct {
	shell
	net.Conn
	in *bufio.Reader
}

// connect uses TLS unless config is nil.
func (s shell) connect(addr string, config *tls.Config) connection {
	s.Helper()
	var conn net.Conn
	s.eventually(addr+" is open", func() bool {
		var err error
		conn, err = net.Dial("tcp", addr)
		return err == nil
	})
	s.Cleanup(func() { conn.Close() })
	deadline, _ := s.ctx.Deadline()
	s.check(conn.SetDeadline(deadline))
	if config != nil {
		conn = tls.Client(conn, config)
	}
	return connection{s, conn, bufio.NewReader(conn)}
}

// ask returns the first line of a command's reply. It marks the command as a first attempt.
func (c connection) ask(command string) (string, error) {
	if _, err := io.WriteString(c, command[:1]+strings.ToLower(command[1:2])+command[2:]+"\r\n"); err != nil {
		return "", err
	}
	line, err := c.in.ReadString('\n')
	return strings.TrimSpace(line), err
}

func (c connection) expect(command, want string) {
	c.Helper()
	if got, err := c.ask(command); err != nil || !strings.HasPrefix(got, want) {
		c.Fatalf("%q got %q, %v; want %q", command, got, err, want)
	}
}

// hostClient is a go-redis client that goes past the door, to the host at the address itself.
func hostClient(o *redis.Options) *redis.Client {
	o.Dialer = dialHost
	return goredis.Wrap(redis.NewClient(o))
}

func dialHost(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err == nil {
		_, _ = io.WriteString(conn, kv.DirectMark) // if it fails, so does the first command
	}
	return conn, err
}

// awaitPID returns the id in a pidfile, once that is not the former one.
func (s shell) awaitPID(file string, former int) (pid int) {
	s.Helper()
	s.eventually(file+" has a new id", func() bool {
		text, _ := os.ReadFile(file)
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
		return pid != 0 && pid != former
	})
	return pid
}

// isAlive does not count a process that has ended and awaits its parent.
func isAlive(pid int) bool {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return len(line) > 0
}

// upgradeDoor returns once a new process has the port. Without TLS it also waits until the old one has handed everything over.
func (r *stockRig) upgradeDoor(id afloat.HostID) {
	r.Helper()
	old, err := r.DoorPID(id)
	r.check(err)
	r.check(syscall.Kill(old, syscall.SIGHUP))
	r.awaitPID(filepath.Join(r.Dir, fmt.Sprintf("door-%d.pid", id)), old)
	r.eventually("the old door has ended", func() bool { return r.certs != "" || !isAlive(old) })
	r.clientsFlow()
}

// installation is a path at which an operator replaces the program.
type installation struct {
	shell
	path, log string
}

func (s shell) install(program string) installation {
	// If the tests run under nohup, programs would inherit that SIGHUP is ignored.
	if signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	dir := s.TempDir()
	i := installation{s, dir + "/afloat", dir + "/log"}
	i.replace(program)
	return i
}

func (i installation) replace(program string) {
	i.check(errors.Join(os.Symlink(program, i.path+".new"), os.Rename(i.path+".new", i.path)))
}

// start runs the program in a process group, which ends with the test.
func (i installation) start(args ...any) *exec.Cmd {
	log, err := os.OpenFile(i.log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	i.check(err)
	defer log.Close()
	cmd := i.command(i.path, args...)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	i.check(cmd.Start())
	i.Cleanup(func() { // its leader is reaped only here, so the group's id is still its own
		_, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL), cmd.Wait()
		if text, _ := os.ReadFile(i.log); i.Failed() {
			i.Logf("the log of %v ends:\n%s", cmd, text[max(0, len(text)-4000):])
		}
	})
	return cmd
}

// awaitDoor returns the id of the process that a supervisor follows, once that is not the former one.
func (i installation) awaitDoor(former int) (pid int) {
	i.Helper()
	i.eventually("the supervisor follows a new door", func() bool {
		text, _ := os.ReadFile(i.log)
		for _, found := range regexp.MustCompile(`following the door" pid=(\d+)`).FindAllSubmatch(text, -1) {
			pid, _ = strconv.Atoi(string(found[1]))
		}
		return pid != 0 && pid != former
	})
	return pid
}

func TestASupervisorKeepsUpgradesRevivesAndStopsItsDoor(t *testing.T) {
	s := newShell(t)
	dir, cluster := s.handMade(1)
	installed, addr, pidfile := s.install(oldProgram), cluster.Hosts[0].Client, dir+"/host.pid"
	args := []any{
		"supervise", "--release", "v1=" + oldProgram, "--state", dir + "/release", "--pidfile", pidfile,
		"--", "host", "--cluster", dir + "/cluster.json", "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t), "--drain-timeout", "100ms",
	}
	supervisor := installed.start(args...)
	door, host := installed.awaitDoor(0), s.awaitPID(pidfile, 0)
	s.found("--cluster", dir+"/cluster.json")
	client := s.connect(addr, nil)
	client.expect("INCR n", ":1")

	s.check(syscall.Kill(host, syscall.SIGKILL))
	host = s.awaitPID(pidfile, host)
	s.eventually("the host is back", func() bool { reply, _ := s.connect(addr, nil).ask(kv.DirectMark + "GET n"); return reply == "$1" })
	client.expect("INCR n", ":2")

	installed.replace(newProgram)
	silent := s.connect(addr, nil)
	s.check(supervisor.Process.Signal(syscall.SIGHUP))
	old := door
	door = installed.awaitDoor(old)
	s.eventually("the old door has ended", func() bool { return !isAlive(old) })
	if program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", door)); program != newProgram {
		t.Fatalf("the new door runs %s (%v)", program, err)
	}
	client.expect("INCR n", ":3")
	silent.expect("INCR n", ":4")

	installed.replace("/bin/false")
	s.check(supervisor.Process.Signal(syscall.SIGHUP))
	s.awaitLine([]string{installed.log}, "its successor did not start")
	client.expect("INCR n", ":5")

	s.check(syscall.Kill(door, syscall.SIGKILL))
	installed.awaitDoor(door)
	s.connect(addr, nil).expect("INCR n", ":6")
	if now := s.awaitPID(pidfile, 0); now != host {
		t.Fatalf("the host was %d and is %d, though only its door died", host, now)
	}

	s.check(supervisor.Process.Signal(syscall.SIGTERM))
	s.eventually("the supervisor has ended", func() bool { return !isAlive(supervisor.Process.Pid) })
	s.eventually("nothing is left", func() bool { return len(s.processesIn(dir)) == 0 })

	installed.replace(oldProgram)
	supervisor = installed.start(args...)
	s.connect(addr, nil).expect("PING", "+PONG")
	s.check(errors.Join(syscall.Kill(s.awaitPID(pidfile, host), syscall.SIGTERM), supervisor.Process.Kill()))
	s.eventually("a door without a host and a supervisor has ended", func() bool { return len(s.processesIn(dir)) == 0 })
}

func TestASupervisorStartsNoHostBehindADoorThatWouldBeOpenToAnyone(t *testing.T) {
	s := newShell(t)
	dir, _ := s.handMade(1)
	s.refuses("reachable from other machines", newProgram, "supervise", "--revive=false", "--release", "v1="+oldProgram, "--state", dir+"/release",
		"--", "host", "--cluster", dir+"/cluster.json", "--id", 1, "--runtime-dir", afloattest.RuntimeDir(t), "--listen-client", "0.0.0.0:0")
	if _, err := os.Stat(dir + "/store-1"); err == nil {
		t.Error("the host was started")
	}
}

// doorMetric returns the sum of a metric of a host's door, over its labels.
func (r rig) doorMetric(id afloat.HostID, name string) (sum float64) {
	r.Helper()
	_, page := fetch(http.DefaultClient, "http://"+r.Hosts()[id-1].Admin+"/metrics", "")
	if !strings.Contains(page, "\nafloat_door_up 1\n") {
		r.Fatalf("host %d shows no door:\n%s", id, page)
	}
	for _, found := range regexp.MustCompile(`\nafloat_door_`+name+`\b\S* (\S+)`).FindAllStringSubmatch(page, -1) {
		n, _ := strconv.ParseFloat(found[1], 64)
		sum += n
	}
	return sum
}

func TestMarkedConnectionsGoPastTheDoorAndAreClosedWhileTheHostIsDown(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3})
	r.operate("bench", "--for", "1s", "--rate", 200, "--quiet")
	for _, h := range r.Hosts() {
		if n := r.doorMetric(h.ID, "commands_total"); n != 0 {
			t.Fatalf("afloat bench sent %v commands through the door of host %d", n, h.ID)
		}
	}
	addr := r.ClientAddrs()[0]
	stock, direct := r.connect(addr, nil), r.connect(addr, nil)
	stock.expect("INCR n", ":1")
	if n := r.doorMetric(1, "commands_total"); n != 1 {
		t.Fatalf("the door counts %v commands, after one", n)
	}
	direct.expect(kv.DirectMark+"PING", "+PONG")

	r.check(r.Stop(r.ctx, 1))
	stock.expect("INCR n", ":2")
	if reply, err := r.connect(addr, nil).ask(kv.DirectMark + "PING"); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a host that is down answered %q, %v", reply, err)
	}

	// A host that is started by hand uses the door that has its port.
	byHand := r.spawn("--cluster", r.File(), "--id", 1)
	r.awaitLine([]string{byHand.log}, "msg=serving")
	r.eventually("the host is reached", func() bool {
		direct = r.connect(addr, nil)
		reply, _ := direct.ask(kv.DirectMark + "PING")
		return reply == "+PONG"
	})
	door, err := r.DoorPID(1)
	r.check(errors.Join(err, syscall.Kill(door, syscall.SIGSTOP)))
	direct.expect("PING", "+PONG")
	r.check(syscall.Kill(door, syscall.SIGCONT))
	byHand.kill()
	stock.expect("INCR n", ":3")

	r.succeeds(newProgram, "local", "stop", "--dir", r.Dir, "--host", 1, "--door")
	l, err := net.Listen("tcp", addr)
	r.check(err)
	r.check(l.Close())
}

func TestADoorFollowsItsHostToANewPasswordAndToANewCluster(t *testing.T) {
	s, password := newShell(t), filepath.Join(t.TempDir(), "password")
	s.check(os.WriteFile(password, []byte("barley"), 0o600))
	r := s.up(local.Options{Hosts: 1, Groups: 1, HostArgs: []string{"--password-file", password}})
	expectServed := func(password, sum string) {
		t.Helper()
		var client connection
		r.eventually("the door serves", func() bool {
			client = r.connect(r.ClientAddrs()[0], nil)
			_, _ = client.ask("AUTH " + password)
			reply, _ := client.ask("GET nothing")
			return reply == "$-1"
		})
		client.expect("INCR n", sum)
	}
	expectServed("barley", ":1")

	r.check(errors.Join(r.Stop(r.ctx, 1), os.WriteFile(password, []byte("sesame"), 0o600), r.Start(r.ctx, 1, "")))
	expectServed("sesame", ":2")
	r.connect(r.ClientAddrs()[0], nil).expect("AUTH barley", "-WRONGPASS")

	r.check(r.Stop(r.ctx, 1))
	r.check(afloat.ForgetMark(afloat.Config{Cluster: r.Spec().Name, ID: 1, Dir: r.data(1)}))
	r.check(errors.Join(os.RemoveAll(r.data(1)), r.Start(r.ctx, 1, "")))
	r.found("--cluster", r.File())
	expectServed("sesame", ":1")
}

func TestADoorBesideAnApplication(t *testing.T) {
	r := newStockRig(newShell(t), local.Options{Hosts: 3, Groups: 4}, true)
	installed, spare, dir := r.install(oldProgram), r.spareHost(), t.TempDir()
	own, pidfile := dir+"/password", dir+"/pid"
	r.check(os.WriteFile(own, []byte("barley\r\n"), 0o600))
	door := []any{"door", "--cluster", r.File(), "--password-file", own, "--pidfile", pidfile}
	r.refuses("every user of this machine", newProgram, "door", "--cluster", r.File(), "--listen", spare.Client)
	r.refuses("--host-password-file", newProgram, append(door, "--listen", spare.Client)...)
	door = append(door, "--host-password-file", r.certs+"/password")
	r.refuses("reachable from other machines", newProgram, append(door, "--listen", "0.0.0.0:0")...)

	installed.start(append(door, "--listen", spare.Client, "--metrics", spare.Admin,
		"--tls-cert", r.certs+"/host-1/tls.crt", "--tls-key", r.certs+"/host-1/tls.key")...)
	config, _ := r.credentials()
	early := r.connect(spare.Client, config)
	early.expect("INCR n", "-NOAUTH")
	early.expect("AUTH "+stockPassword, "-WRONGPASS")
	early.expect("AUTH barley", "+OK")
	early.expect("INCR n", ":1")
	r.check(r.Kill(r.ctx, 1))
	early.expect("INCR n", ":2")

	// A successor that cannot reach the hosts does not take over.
	first := r.awaitPID(pidfile, 0)
	r.check(errors.Join(os.WriteFile(r.certs+"/password", []byte("wheat"), 0o600), syscall.Kill(first, syscall.SIGHUP)))
	r.awaitLine([]string{installed.log}, "its successor did not start")
	installed.replace(newProgram)
	r.check(errors.Join(os.WriteFile(r.certs+"/password", []byte(stockPassword), 0o600), syscall.Kill(first, syscall.SIGHUP)))
	second := r.awaitPID(pidfile, first)
	early.expect("INCR n", ":3")

	// The Go client may be given a door's address too.
	client, err := kv.Dial(r.ctx, kv.ClientOptions{Addrs: []string{spare.Client}, TLS: config, Password: "barley"})
	r.check(err)
	r.check(client.Close())
	scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	r.eventually("the metrics are served", func() bool {
		_, page := fetch(scraper, "https://default:barley@"+spare.Admin+"/metrics", "")
		return strings.Contains(page, "\nafloat_door_connections")
	})
	if status, _ := fetch(scraper, "https://default:wheat@"+spare.Admin+"/metrics", ""); status != http.StatusUnauthorized {
		t.Errorf("a wrong password got the status %d", status)
	}
	r.check(syscall.Kill(second, syscall.SIGTERM))
	r.eventually("both processes have ended", func() bool { return !isAlive(first) && !isAlive(second) })
	if _, err := os.Stat(pidfile); err == nil {
		t.Error("the pidfile was left")
	}
}

// Without a password the hosts' own certificates admit their doors to each other, and nothing else changes for a caller that has one.
func TestWithoutAPasswordADoorShowsItsHostsCertificate(t *testing.T) {
	s, folder := newShell(t), t.TempDir()
	r := s.up(local.Options{Hosts: 4, Replicas: 3, Groups: 1, Prepare: s.withOnlyHostsCertificates(folder)})
	config := func(party string, protocols ...string) *tls.Config {
		credential, err := certs.Load(filepath.Join(folder, party))
		s.check(err)
		config := credential.ClientConfig()
		config.NextProtos = protocols
		return config
	}
	for i, addr := range r.ClientAddrs() {
		r.connect(addr, config("elsewhere")).expect("INCR n", fmt.Sprint(":", i+1))
	}
	admitted := func(config *tls.Config) bool {
		reply, _ := r.connect(r.ClientAddrs()[0], config).ask("PING")
		return reply == "+PONG"
	}
	if admitted(config("host-4")) || !admitted(config("host-4", kv.DirectProtocol)) {
		t.Fatal("a host's certificate must be admitted by a host, and not by a door")
	}
	r.operate("host remove", "--host", 4)
	r.eventually("a retired host is refused", func() bool { return !admitted(config("host-4", kv.DirectProtocol)) })
}

// The baseline's hosts and its Go client work with today's supervisors and doors.
func TestTheBaselineRollsToTodaysBehindTodaysDoors(t *testing.T) {
	earlier := shell{t, t.Context()}.buildBaseline()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			s := newLoneShell(t)
			program := s.underTodaysSupervisor(earlier[0].Path)
			r := newStockRig(s, local.Options{Hosts: 4, Replicas: 3, Groups: 8, Releases: []supervise.Release{{Name: local.Old, Path: program}, releases[1]}}, secure)
			r.expectProgram(earlier[0].Path)
			r.startGoRedis("plain", stockCallers)
			r.startGoRedis("cluster", stockCallers)
			r.startDialing()
			for _, way := range []string{"forward", "back"} {
				r.upgradeDoor(1)
				r.check(r.Kill(r.ctx, 1))
				r.clientsFlow()
				r.revive(1)
				r.succeeds(earlier[1].Path, r.operatorArgs("bench", "--for", "1s", "--rate", 200, "--quiet", r.passwordFlag())...)
				r.operate("rollout "+way, "--soak", "200ms", "--yes")
			}
			r.expectProgram(earlier[0].Path)
			r.expectNoProblem()
		})
	}
}

// underTodaysSupervisor returns a program that is another one only when it is run as a host.
func (s shell) underTodaysSupervisor(host string) string {
	program := filepath.Join(s.TempDir(), "afloat-v1")
	s.check(os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\n[ $1 = host ] && exec %q \"$@\"\nexec %q \"$@\"\n", host, oldProgram), 0o700))
	return program
}

// withOnlyHostsCertificates makes certificates in a folder, and moves the client's to "elsewhere", where no door finds it.
func (s shell) withOnlyHostsCertificates(folder string) func(*fleet.Cluster) {
	return func(c *fleet.Cluster) {
		c.Certs = folder
		s.check(c.Save(folder + "/cluster.json"))
		s.succeeds(newProgram, "certs", "--cluster", folder+"/cluster.json")
		s.check(os.Rename(folder+"/client", folder+"/elsewhere"))
	}
}

func TestASupervisorClosesTheDoorOfARetiredHost(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 4, Replicas: 3, Groups: 1})
	r.check(errors.Join(r.Stop(r.ctx, 4), r.StopDoor(r.ctx, 4)))
	r.install(oldProgram).start("supervise", "--release", "v1="+oldProgram, "--state", t.TempDir()+"/release", "--", "host", "--cluster", r.File(), "--id", 4)
	r.awaitStatusText("yes: all ")
	client := r.connect(r.ClientAddrs()[3], nil)
	client.expect("INCR n", ":1")
	r.operate("host remove", "--host", 4)
	if _, err := client.in.ReadByte(); !errors.Is(err, io.EOF) {
		t.Fatalf("the door's client got %v", err)
	}
	if conn, err := net.Dial("tcp", r.ClientAddrs()[3]); err == nil {
		conn.Close()
		t.Error("the retired host's client port is open")
	}
}

func TestStoppingALocalDoorLetsItAnswer(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1})
	r.check(r.Stop(r.ctx, 1))
	client := r.connect(r.ClientAddrs()[0], nil)
	client.expect("PING\r\nINCR n", "+PONG")
	r.check(r.StopDoor(r.ctx, 1))
	if reply, err := client.in.ReadString('\n'); !strings.HasPrefix(reply, "-") {
		t.Errorf("the write that waited for the host got %q, %v", reply, err)
	}
}

func TestADoorWithAPasswordShowsItsMetricsToNoStranger(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 1, Groups: 1})
	spare, password := r.spareHost(), t.TempDir()+"/password"
	r.check(os.WriteFile(password, []byte("barley"), 0o600))
	r.refuses("listen for metrics", newProgram, "door", "--cluster", r.File(), "--listen", spare.Client, "--metrics", "0.0.0.0:0", "--password-file", password)
	r.install(newProgram).start("door", "--cluster", r.File(), "--listen", spare.Client, "--metrics", spare.Admin, "--password-file", password)
	r.connect(spare.Client, nil).expect("PING", "-NOAUTH")
	if _, page := fetch(http.DefaultClient, "http://"+spare.Admin+"/metrics", ""); strings.Contains(page, "afloat_door_") {
		t.Error("the metrics were served without a credential")
	}
}

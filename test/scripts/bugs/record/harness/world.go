//go:build ignore

// The harness runs unchanged programs as separate processes. Each host has a network namespace and a disk of its own.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	bin       = flag.String("bin", "", "")
	out       = flag.String("out", "", "")
	seed      = flag.Uint64("seed", 1, "")
	nHosts    = flag.Int("hosts", 5, "")
	nReplicas = flag.Int("replicas", 5, "")
	nGroups   = flag.Int("groups", 6, "")
	diskMiB   = flag.Int("disk", 400, "MiB a disk; 0 is a plain folder, with no power loss")
	noFlush   = flag.Bool("no-flush", false, "control: the disks ignore flushes")
	keepLog   = flag.String("keep-log", "256KiB", "")
	start     = flag.String("start", "v1", "v1, committed, old1 (0.0.6 on flat files) or old2 (0.0.6, committed)")
	nClients  = flag.Int("clients", 24, "")
	oldBin    = flag.String("old-bin", os.Getenv("OLD_BIN"), "the programs of 0.0.6")
	pay       = flag.Bool("payments", false, "run examples/payments")
	variant   = flag.String("variant", "", "-small for the payments with a small cache and log")
	nSpares   = flag.Int("spares", 0, "further hosts, which join as spares")
	anchors   = flag.Bool("anchors", false, "")
	fsKind    = flag.String("fs", "ext4", "ext4, writeback (an ext4 that orders less) or xfs")
	hostFlags = flag.String("host-flags", "", "")

	scenarios = map[string]func(){}
	hosts     []*host
	rnd       *rand.Rand
	t0        = time.Now()
	mu        sync.Mutex
	tally     = map[string]int{}
	findings  []string
	opLog     *os.File
)

func now() time.Duration { return time.Since(t0) }
func logf(f string, a ...any) {
	fmt.Printf("%s %7.2f %s\n", time.Now().UTC().Format("15:04:05.000"), now().Seconds(), fmt.Sprintf(f, a...))
}
func count(what string) { mu.Lock(); tally[what]++; mu.Unlock() }
func found(f string, a ...any) {
	mu.Lock()
	findings = append(findings, fmt.Sprintf(f, a...))
	n := len(findings)
	mu.Unlock()
	if n < 30 {
		logf("FINDING "+f, a...)
	}
}
func must(err error) {
	if err != nil {
		panic(err)
	}
}
func try(f string, a ...any) error {
	s := fmt.Sprintf(f, a...)
	if b, err := exec.Command("sh", "-ec", s).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", s, err, b)
	}
	return nil
}
func sh(f string, a ...any) { must(try(f, a...)) }
func nap(lo, hi float64) {
	time.Sleep(time.Duration((lo + rand.Float64()*(hi-lo)) * float64(time.Second)))
}
func each(hs []*host, do func(*host)) {
	var wg sync.WaitGroup
	for _, h := range hs {
		wg.Go(func() { do(h) })
	}
	wg.Wait()
}
func live() []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return h.away.Load() })
}
func draws(n int) int { mu.Lock(); defer mu.Unlock(); return rnd.IntN(n) }
func some(n int) (hs []*host) {
	for all := live(); len(hs) < n; {
		if h := all[draws(len(all))]; !slices.Contains(hs, h) {
			hs = append(hs, h)
		}
	}
	return hs
}

func main() {
	flag.Parse()
	if os.Getppid() != 1 {
		panic("start this with run.sh")
	}
	rnd = rand.New(rand.NewPCG(*seed, 99))
	var err error
	opLog, err = os.Create(*out + "/operator.log")
	must(err)
	sh(`mount --make-rprivate /; mount -t tmpfs -o size=4g harness /run; ip link set lo up
		ip link add br0 type bridge; ip addr add 10.77.0.1/24 dev br0; ip link set br0 address 02:00:00:00:01:01 up
		echo 1024 65000 >/proc/sys/net/ipv4/ip_local_port_range; echo 1 >/proc/sys/net/ipv4/tcp_tw_reuse`)
	scenarios[flag.Arg(0)]()
	for _, h := range hosts {
		b, _ := os.ReadFile(h.log())
		for _, line := range strings.Split(string(b), "\n") {
			if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") {
				found("host %d crashed: %s", h.id, line)
			}
		}
	}
	b, _ := json.Marshal(tally)
	logf("tally %s", b)
	logf("RESULT %d findings", len(findings))
	if len(findings) > 0 {
		os.Exit(1)
	}
}

type host struct {
	id          int
	release     string
	pgid        int
	gone        chan struct{}
	extra       []string
	joined      bool        // it is not in the cluster file
	away        atomic.Bool // a step has taken it away for long, or for good
	busy        sync.Mutex  // held by the fault that has it
	doorLost    atomic.Int64
	struckUntil atomic.Int64 // the end of its last fault
}

var clusterFile string
var restoring bool

func (h *host) oldDoor() bool  { return strings.HasPrefix(*start, "old") && h.id%2 == 1 }
func (h *host) zone() string   { return fmt.Sprint("z", (h.id-1)%*nReplicas+1) }
func (h *host) String() string { return strconv.Itoa(h.id) }
func (h *host) ip() string     { return fmt.Sprint("10.77.0.", 10+h.id) }
func (h *host) addr() string   { return h.ip() + ":26001" }
func (h *host) root() string   { return fmt.Sprint("/run/", t0.UnixNano(), "-h", h.id) }
func (h *host) disk() string {
	if *diskMiB == 0 {
		return fmt.Sprint(*out, "/disk", h.id)
	}
	return h.root() + "/disk"
}
func (h *host) store() string { return h.disk() + "/data" }
func (h *host) rt() string    { return h.root() + "/rt" }
func (h *host) log() string   { return fmt.Sprint(*out, "/host-", h.id, ".log") }

func (h *host) volumes() []string { return []string{h.root()} }

// A disk is an ext4 in a file of a second ext4, whose page cache plays the drive's volatile cache.
func (h *host) makeDisk() {
	sh("rm -rf %[1]s; mkdir -p %[1]s %[2]s", h.disk(), h.root())
	if *diskMiB == 0 {
		return
	}
	const mkfs = "mkfs.ext4 -qF -m 0 -b 4096 -J size=8 -E lazy_itable_init,lazy_journal_init,nodiscard"
	for _, v := range h.volumes() {
		sh("mkdir -p %[1]s/outer %[1]s/disk; cd %[1]s; truncate -s %[2]dM img; %[3]s img", v, *diskMiB+64, mkfs)
		insist("cd %s; "+loopMount, v, "img", ",noinit_itable", "outer")
		sh("cd %s; truncate -s %dM outer/dev; %s outer/dev; sync -f outer; umount outer", v, *diskMiB, map[bool]string{false: mkfs, true: "mkfs.xfs -qfK"}[*fsKind == "xfs"])
	}
	h.mount()
}

// loopMount always takes a fresh loop device, which frees itself with the mount.
const loopMount = `d=$(losetup -f --show %s); ok=0; mount -o noatime%s $d %s || ok=1; losetup -d $d; exit $ok`

func insist(f string, a ...any) {
	var err error
	for range 400 {
		if err = try(f, a...); err == nil {
			return
		}
		time.Sleep(25 * time.Millisecond)
	}
	must(err)
}

func (h *host) mount() {
	opt := map[string]string{"ext4": ",noinit_itable", "writeback": ",noinit_itable,data=writeback,noauto_da_alloc"}[*fsKind]
	if *noFlush {
		opt += ",nobarrier"
	}
	for _, v := range h.volumes() {
		insist("cd %s; "+loopMount, v, "img", ",noinit_itable", "outer")
		insist("cd %s; "+loopMount, v, "outer/dev", opt, "disk")
	}
}

func (h *host) plug() {
	sh(`ip netns add h%[1]d; ip link add v%[1]d type veth peer name eth0 address 02:00:00:00:00:%02[1]x netns h%[1]d; ip link set v%[1]d master br0 up
		ip netns exec h%[1]d sh -ec 'ip link set lo up; ip addr add %[2]s/24 dev eth0; ip link set eth0 up
		nft add table ip f; nft add chain ip f in "{ type filter hook input priority 0; }"'`, h.id, h.ip())
}

// deafTo makes a host drop all that comes from some others. With none it hears all again.
func (h *host) deafTo(others ...*host) {
	s := "nft flush chain ip f in"
	for _, o := range others {
		s += "; nft add rule ip f in ip saddr " + o.ip() + " drop"
	}
	sh("ip netns exec h%d sh -ec '%s'", h.id, s)
}

func (h *host) start() {
	supervisor, releases := *bin+"/afloat", []string{"v1=" + *bin + "/afloat-v1", "v2=" + *bin + "/afloat", "next=" + *bin + "/afloat-next"}
	if *pay {
		releases = []string{"one=" + *bin + "/payments" + *variant, "next=" + *bin + "/payments" + *variant + "-next"}
	} else if strings.HasPrefix(*start, "old") && !restoring {
		releases = []string{"v1=" + *oldBin + "/afloat-v1", "v2=" + *oldBin + "/afloat", "new=" + *bin + "/afloat", "next=" + *bin + "/afloat-next"}
		if h.oldDoor() {
			supervisor = *oldBin + "/afloat"
		}
	} else if restoring {
		releases = []string{"v2=" + *bin + "/afloat", "new=" + *bin + "/afloat", "next=" + *bin + "/afloat-next"}
	}
	args := []string{fmt.Sprint("--net=/run/netns/h", h.id), supervisor, "supervise", "--state", h.disk() + "/release"}
	for _, r := range releases {
		args = append(args, "--release", r)
	}
	if h.release != "" {
		args, h.release = append(args, "--start", h.release), ""
	}
	if args = append(args, "--"); *pay {
		args = append(args, "-cluster", clusterFile, "-id", h.String(), "-data", h.store(), "-runtime-dir", h.rt())
	} else {
		args = append(args, "host", "--id", h.String(), "--data", h.store(), "--runtime-dir", h.rt(), "--insecure")
		if h.joined {
			args = append(args, "--cluster-name", "t", "--zone", h.zone(), "--raft", h.ip()+":26101", "--client", h.addr(), "--admin", h.ip()+":26201",
				"--join", "10.77.0.11:26201,10.77.0.12:26201,10.77.0.13:26201")
		} else {
			args = append(args, "--cluster", clusterFile)
		}
		if *keepLog != "" {
			args = append(args, "--keep-log", *keepLog)
		}
		if *anchors {
			must(os.MkdirAll(*out+"/anchors", 0o700))
			args = append(args, "--anchor-dir", *out+"/anchors")
		}
	}
	args = append(append(args, strings.Fields(*hostFlags)...), h.extra...)
	must(os.MkdirAll(h.rt(), 0o700))
	f, err := os.OpenFile(h.log(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer f.Close()
	fmt.Fprintf(f, "--- %.2f started\n", now().Seconds())
	cmd := exec.Command("nsenter", args...)
	cmd.Stdout, cmd.Stderr = f, f
	must(cmd.Start())
	gone := make(chan struct{})
	h.pgid, h.gone = cmd.Process.Pid, gone
	go func() { cmd.Wait(); close(gone) }()
	for i := 0; i < 500 && len(h.pids()) == 0; i++ {
		time.Sleep(2 * time.Millisecond)
	}
}

// pids are the programs in the host's network namespace: supervisor, host and door. Only this run's processes are visible.
func (h *host) pids() (pids []int) {
	mine, _ := os.Stat(fmt.Sprint("/run/netns/h", h.id))
	dirs, _ := filepath.Glob("/proc/[0-9]*")
	for _, d := range dirs {
		exe, _ := os.Readlink(d + "/exe")
		if ns, err := os.Stat(d + "/ns/net"); err == nil && os.SameFile(mine, ns) && (strings.Contains(exe, "/afloat") || strings.Contains(exe, "/payments")) {
			pid, _ := strconv.Atoi(d[6:])
			pids = append(pids, pid)
		}
	}
	return pids
}

func (h *host) killPart(part string) {
	for _, pid := range h.pids() {
		b, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline"))
		if args := strings.Split(string(b), "\x00"); len(args) > 1 && pid != h.pgid && (args[1] == "host" || args[1] == "-cluster") == (part == "host") {
			syscall.Kill(pid, syscall.SIGKILL)
			if count("killed " + part); part == "door" {
				h.doorLost.Store(int64(now()))
			}
		}
	}
}

func (h *host) signal(s syscall.Signal) {
	for range 2 {
		for _, pid := range h.pids() {
			syscall.Kill(pid, s)
		}
	}
}

func (h *host) kill() {
	defer func() { h.doorLost.Store(int64(now())) }()
	h.signal(syscall.SIGSTOP)
	for pids := h.pids(); len(pids) > 0; pids = h.pids() {
		for _, pid := range pids {
			syscall.Kill(pid, syscall.SIGKILL)
		}
		for _, pid := range pids {
			for syscall.Kill(pid, 0) == nil {
				time.Sleep(time.Millisecond)
			}
		}
	}
}

func (h *host) stop() {
	syscall.Kill(h.pgid, syscall.SIGTERM)
	select {
	case <-h.gone:
	case <-time.After(40 * time.Second):
		logf("host %d did not stop in 40 s", h.id)
		count("slow stop")
	}
	h.kill()
}

func shutFS(dir string) {
	f, err := os.Open(dir)
	must(err)
	defer f.Close()
	must(ioctlInt(f.Fd(), 0x8004587d, 2)) // shut the file system down, without flushing its journal
}

// pushSome starts the writeback of a random part of a file's dirty pages, as a kernel or a drive may at any time.
func pushSome(path string, grain int64, most int) {
	f, err := os.Open(path)
	if err != nil {
		return
	}
	defer f.Close()
	st, _ := f.Stat()
	pieces := st.Size()/grain + 1
	for i := max(0, pieces-int64(most)); i < pieces; i++ {
		if rand.IntN(2) == 0 {
			syscall.SyncFileRange(int(f.Fd()), i*grain, grain, 7)
		}
	}
}

// powerOff keeps nothing that was not flushed (0), all that had reached the drive (1), or a random part (2).
func (h *host) powerOff(mode int) {
	h.signal(syscall.SIGSTOP)
	sh("ip link del v%d", h.id)
	for _, v := range h.volumes() {
		if mode > 0 {
			filepath.Walk(v+"/disk", func(p string, i os.FileInfo, err error) error {
				if err == nil && i.Mode().IsRegular() {
					pushSome(p, 4096, 2048)
				}
				return nil
			})
		}
		if mode == 2 {
			pushSome(v+"/outer/dev", 4096, 1<<20)
		}
		if mode != 1 {
			shutFS(v + "/outer")
		}
		shutFS(v + "/disk")
		mode = rand.IntN(3)
	}
	h.kill()
	for _, v := range h.volumes() {
		insist("umount %s/disk", v)
		insist("umount %s/outer", v)
	}
	sh("ip netns del h%d; rm -rf %s", h.id, h.rt())
	h.mount()
	count("power loss of a host")
}

func (h *host) boot() { h.plug(); h.start() }

func run(ctx context.Context, program, f string, a ...any) (string, error) {
	line, from := fmt.Sprintf(f, a...), now()
	if program[0] != '/' {
		program = *bin + "/" + program
	}
	cmd := exec.CommandContext(ctx, program, strings.Fields(line)...)
	cmd.Env = append(os.Environ(), "AFLOAT_CLUSTER="+clusterFile)
	b, err := cmd.CombinedOutput()
	if !strings.HasPrefix(line, "status --json") {
		fmt.Fprintf(opLog, "--- %.2f to %.2f %s %s: %v\n%s", from.Seconds(), now().Seconds(), program, line, err, b[max(0, len(b)-2500):])
	}
	return string(b), err
}

func within(d time.Duration, program, f string, a ...any) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	return run(ctx, program, f, a...)
}

func afloat(f string, a ...any) (string, error) { return within(2*time.Minute, "afloat", f, a...) }

func last(s string) string {
	s = strings.TrimSpace(s)
	return strings.ReplaceAll(s[max(0, len(s)-500):], "\n", " | ")
}

func until(f string, a ...any) bool {
	for deadline, said := now()+100*time.Second, ""; ; nap(.5, .5) {
		s, err := afloat(f, a...)
		if err == nil {
			return true
		}
		if why := s[max(0, strings.LastIndex(s, "Error: ")):]; why != said {
			said = why
			logf("failed: %s: %.400s", fmt.Sprintf(f, a...), strings.ReplaceAll(why, "\n", " | "))
		}
		if count("command run again"); now() > deadline {
			found("%s keeps failing: %s", fmt.Sprintf(f, a...), last(s))
			return false
		}
	}
}

type hostStatus struct {
	ID           int
	Up, Accepted bool
	Release      string
	Replicas     struct{ Total, Leading, Stale, Unproven int }
	Storage      struct {
		Authority, Mirror, Mismatch string
		Attached                    bool `json:"mirror_attached"`
		Unsynced                    bool `json:"mirror_unsynced"`
	}
}

type fleetStatus struct {
	Healthy   bool
	Problems  []string
	Hosts     []hostStatus
	Elections map[string]int
	WayBack   struct{ State string } `json:"way_back"`
	Groups    struct {
		Leaderless int
		VouchFor   []int `json:"vouch_for"`
	}
}

func status() (s fleetStatus) {
	text, _ := within(10*time.Second, "afloat", "status --json --timeout 3s")
	if i := strings.Index(text, "{"); i < 0 || json.NewDecoder(strings.NewReader(text[i:])).Decode(&s) != nil {
		s.Problems = []string{"no status: " + last(text)}
	}
	for _, m := range regexp.MustCompile(`host vouch --host ([0-9,]+)`).FindAllStringSubmatch(strings.Join(s.Problems, "\n"), -1) {
		for _, word := range strings.Split(m[1], ",") { // vouch_for leaves the directory out
			if id, _ := strconv.Atoi(word); !slices.Contains(s.Groups.VouchFor, id) {
				s.Groups.VouchFor = append(s.Groups.VouchFor, id)
			}
		}
	}
	for _, h := range s.Hosts {
		if h.Storage.Mismatch != "" {
			found("host %d reports a mismatch: %s", h.ID, h.Storage.Mismatch)
		}
	}
	return s
}

func (s fleetStatus) sound() bool {
	for _, h := range s.Hosts {
		if h.ID <= len(hosts) && hosts[h.ID-1].away.Load() {
			continue
		}
		if !h.Up || h.Replicas.Stale+h.Replicas.Unproven > 0 {
			return false
		}
	}
	return len(s.Hosts) > 0 && s.Groups.Leaderless == 0
}

func list(ids []int) string { return strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ",") }

// heal waits until every host is up and proven. It vouches when status asks for that, unless a disk has been put back.
func heal() bool {
	from := now()
	for asked := 0; ; nap(.2, .2) {
		s := status()
		if s.sound() {
			for _, h := range s.Hosts {
				if !h.Accepted && h.Up {
					if text, _ := afloat("host accept --yes --timeout 20s --host %d", h.ID); strings.Contains(text, "--old") && oldDisks.Load() == 0 {
						found("a disk is called old, though none was put back: %s", last(text))
					}
					until("host accept --yes --old --timeout 20s --host %d", h.ID)
				}
			}
			if d := now() - from; d > 15*time.Second {
				logf("healing took %v", d)
			}
			return true
		}
		if len(s.Groups.VouchFor) > 0 && !oldDisk.Load() {
			if asked++; asked > 8 {
				asked = 0
				count("vouching")
				afloat("host vouch --timeout 10s --host %s", list(s.Groups.VouchFor))
			}
		}
		if now()-from > time.Minute {
			found("not healed in a minute: %v", s.Problems)
			afloat("status --timeout 5s")
			for _, h := range hosts {
				fmt.Fprintf(opLog, "--- host %d groups %s\n", h.id, h.get("/v1/groups"))
				os.WriteFile(fmt.Sprint(*out, "/goroutines-", h.id), []byte(h.get("/debug/pprof/goroutine?debug=2")), 0o644)
			}
			return false
		}
	}
}

var oldDisk atomic.Bool
var oldDisks atomic.Int32

var web = http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (h *host) get(path string) string {
	r, err := web.Get("http://" + h.ip() + ":26201" + path)
	if err != nil {
		return ""
	}
	defer r.Body.Close()
	b, _ := io.ReadAll(r.Body)
	return string(b)
}

func writeCluster(folder string, hs []*host, replicas int) {
	var listed []any
	for _, h := range hs {
		listed = append(listed, map[string]any{"id": h.id, "zone": h.zone(), "raft": h.ip() + ":26101", "client": h.addr(), "admin": h.ip() + ":26201"})
	}
	c := map[string]any{"name": "t", "groups": *nGroups, "replicas": replicas, "insecure": true, "hosts": listed}
	b, _ := json.Marshal(c)
	sh("rm -rf %[1]s; mkdir -p %[1]s", folder)
	clusterFile = folder + "/cluster.json"
	must(os.WriteFile(clusterFile, b, 0o644))
}

func foundFleet() {
	for id := 1; id <= *nHosts+*nSpares; id++ {
		h := &host{id: id, joined: id > *nHosts}
		hosts = append(hosts, h)
		os.Remove(h.log())
	}
	sh("rm -rf %s/anchors", *out)
	writeCluster(*out+"/cluster", hosts[:*nHosts], *nReplicas)
	program := "afloat"
	if strings.HasPrefix(*start, "old") {
		program = *oldBin + "/afloat"
	}
	each(hosts, func(h *host) {
		if h.makeDisk(); !*pay && (*start == "committed" || *start == "old2") {
			h.release = "v2"
		}
		if h.plug(); !h.joined {
			h.start()
		} else {
			h.away.Store(true)
		}
	})
	text, _ := within(time.Minute, program, "init --dry-run")
	text, err := within(time.Minute, program, "init --token %s %s", regexp.MustCompile(`token: (\w+)`).FindStringSubmatch(text)[1], map[bool]string{true: "--no-commit"}[*pay && *start != "committed"])
	if err != nil {
		panic(text)
	}
	heal()
	if *start == "old2" {
		for _, line := range []string{"rollout forward --to-release v2 --to-backend pebble", "rollout commit --yes"} {
			if text, err := within(2*time.Minute, program, "%s", line); err != nil {
				panic(text)
			}
		}
	}
	if *start == "committed" || *start == "old2" {
		commitAt, committed = 0, now()
	}
	logf("founded")
}

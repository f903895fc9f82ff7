package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/bench/caps"
	"github.com/afloat-raft/afloat/certs"
)

// minFreeBytes is the free space at which a run is ended, so that it does not fill the disk.
const minFreeBytes = 8 << 30

// slowDiskOperations is how many reads, and how many writes, a slow disk takes in a second. narrowDiskMiB is how many
// MiB a narrow disk transfers in a second.
const slowDiskOperations, narrowDiskMiB = 500, 100

// cluster is five processes of one contender.
type cluster struct {
	contender contender
	groups    int
	dir       string
	addrs     []string
	caps      *caps.Caps
	nodes     [hosts]*process
	departed  []report // the ledgers of processes that were killed
}

type process struct {
	cmd     *exec.Cmd
	orders  io.WriteCloser
	reports *json.Decoder
}

// runtimeDir returns where the Afloat process whose data is in nodeDir keeps its watermark.
func runtimeDir(nodeDir string) string {
	return filepath.Join("/dev/shm", filepath.Base(filepath.Dir(nodeDir)))
}

func startCluster(c contender, groups int, parent string) (*cluster, error) {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(parent, "raftbench-")
	if err != nil {
		return nil, err
	}
	cl := &cluster{contender: c, groups: groups, dir: dir, caps: &caps.Caps{}}
	authority, err := certs.OpenAuthority(filepath.Join(dir, "authority"), "bench")
	for i := 0; i < 2*hosts && err == nil; i++ {
		var l net.Listener
		if l, err = net.Listen("tcp", fmt.Sprintf("127.0.0.%d:0", 2+i)); err == nil {
			cl.addrs, err = append(cl.addrs, l.Addr().String()), l.Close()
		}
	}
	if (c.slowDisk || c.narrowDisk) && err == nil {
		cl.caps, err = caps.New(dir, hosts, false)
	}
	for name, content := range c.files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	for id := 1; id <= hosts && err == nil; id++ {
		err = authority.Issue(filepath.Join(cl.nodeDir(id), "certs"), certs.Request{Role: certs.Host, Host: backend.HostID(id)})
		if err == nil {
			err = cl.start(id)
		}
	}
	if err != nil {
		return nil, errors.Join(err, cl.close())
	}
	return cl, nil
}

func (c *cluster) nodeDir(id int) string { return filepath.Join(c.dir, strconv.Itoa(id)) }

func (c *cluster) start(id int) error {
	options, err := json.Marshal(nodeOptions{
		System: c.contender.name, ID: id, Groups: c.groups, TLS: c.contender.tls, Raised: c.contender.raised, Tuned: c.contender.tuned,
		Relaxed: c.contender.relaxed, Dir: c.nodeDir(id), Addrs: c.addrs,
	})
	if err != nil {
		return err
	}
	log, err := os.Create(c.nodeDir(id) + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	launch := c.caps.Join(backend.HostID(id)) + "exec "
	if c.contender.oneCore {
		launch += fmt.Sprintf("taskset -c %d ", ownCores()[(id-1)%runtime.NumCPU()])
	}
	p := &process{cmd: exec.Command("sh", "-c", launch+`"$0" -node "$1"`, fmt.Sprintf("/proc/%d/exe", os.Getpid()), string(options))}
	p.cmd.Stderr, p.cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	p.cmd.Dir, p.cmd.Env = c.dir, append(os.Environ(), c.contender.env...)
	if !c.contender.allCores && !c.contender.oneCore && os.Getenv("GOMAXPROCS") == "" {
		p.cmd.Env = append(p.cmd.Env, fmt.Sprint("GOMAXPROCS=", max(2, runtime.NumCPU()/hosts)))
	}
	out, outErr := p.cmd.StdoutPipe()
	p.orders, err = p.cmd.StdinPipe()
	if err := errors.Join(err, outErr, p.cmd.Start()); err != nil {
		return err
	}
	p.reports, c.nodes[id-1] = json.NewDecoder(out), p
	return nil
}

// ownCores lists the cores that this process may use.
func ownCores() (cores []int) {
	var set unix.CPUSet
	must(unix.SchedGetaffinity(0, &set))
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func (c *cluster) kill(id int) {
	if p := c.nodes[id-1]; p != nil {
		_ = p.cmd.Process.Kill()
		_ = p.cmd.Wait()
	}
}

func (c *cluster) close() error {
	for id := 1; id <= hosts; id++ {
		c.kill(id)
	}
	err := errors.Join(c.caps.Remove(), os.RemoveAll(runtimeDir(c.nodeDir(1))), os.RemoveAll(c.dir))
	syscall.Sync() // so that the next contender does not pay for this one
	return err
}

func (c *cluster) askOne(id int, o order) (r report, err error) {
	p := c.nodes[id-1]
	if err = json.NewEncoder(p.orders).Encode(o); err == nil {
		err = p.reports.Decode(&r)
	}
	if err != nil {
		log, _ := os.ReadFile(c.nodeDir(id) + ".log")
		return r, fmt.Errorf("process %d: %w; its log ends:\n%s", id, err, log[max(0, len(log)-1500):])
	}
	if r.Error != "" {
		return r, fmt.Errorf("process %d: %s", id, r.Error)
	}
	return r, nil
}

// ask gives every process an order, and meanwhile watches the free space.
func (c *cluster) ask(orderFor func(id int) order) (reports [hosts]report, err error) {
	var asking errgroup.Group
	for i := range reports {
		asking.Go(func() (err error) {
			reports[i], err = c.askOne(i+1, orderFor(i+1))
			return err
		})
	}
	done := make(chan error, 1)
	go func() { done <- asking.Wait() }()
	for deadline := time.Now().Add(5 * time.Minute); ; {
		select {
		case err := <-done:
			return reports, err
		case <-time.After(200 * time.Millisecond):
		}
		var fs syscall.Statfs_t
		if err := syscall.Statfs(c.dir, &fs); err != nil || int64(fs.Bavail)*fs.Bsize < minFreeBytes {
			return [hosts]report{}, errors.Join(errors.New("stopped, since the disk is nearly full"), err)
		}
		if time.Now().After(deadline) {
			return [hosts]report{}, errors.New("no answer in five minutes")
		}
	}
}

func (c *cluster) askAll(o order) ([hosts]report, error) {
	return c.ask(func(int) order { return o })
}

// leaders waits until every group has one leader, and returns each process's groups.
func (c *cluster) leaders() (led [hosts][]int, err error) {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		reports, err := c.askAll(order{Leads: true})
		if err != nil {
			return led, err
		}
		distinct, total := map[int]bool{}, 0
		for i, r := range reports {
			led[i], total = r.Leads, total+len(r.Leads)
			for _, group := range r.Leads {
				distinct[group] = true
			}
		}
		if total == c.groups && len(distinct) == total {
			return led, nil
		}
	}
	return led, errors.New("not every group found a leader")
}

// settle waits until every mirror gets each write again, so that a phase does not begin with the last one's backlog.
func (c *cluster) settle() error {
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		reports, err := c.askAll(order{})
		if err != nil || !slices.ContainsFunc(reports[:], func(r report) bool { return r.Mirror.Lagging }) {
			return err
		}
	}
	return errors.New("a mirror is still not attached")
}

// check reads every group, and compares its state with all the writes that were acknowledged.
func (c *cluster) check() error {
	led, err := c.leaders()
	if err != nil {
		return err
	}
	written, writtenErr := c.askAll(order{Ledgers: true})
	read, err := c.ask(func(id int) order { return order{Read: led[id-1]} })
	if err := errors.Join(writtenErr, err); err != nil {
		return err
	}
	for i := range led {
		for j, group := range led[i] {
			var l ledger
			for _, r := range append(written[:], c.departed...) {
				part := r.Ledgers[group]
				l.Count, l.Sum, l.Failed = l.Count+part.Count, l.Sum+part.Sum, l.Failed+part.Failed
			}
			if err := l.check(group, read[i].States[j]); err != nil {
				return err
			}
		}
	}
	return nil
}

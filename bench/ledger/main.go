// Ledger runs the book of examples/ledger in three processes, with every transaction synced,
// on Afloat and on Dragonboat's on-disk interface. It checks each replica's total against what
// was acknowledged, and then measures a restart after a kill. It needs Linux.
package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
)

const hosts = 3

var (
	systems  = flag.String("systems", "afloat-unbatched afloat dragonboat", "what to run, in turn")
	duration = flag.Duration("for", 10*time.Second, "the length of each load")
	clients  = flag.Int("clients", 4096, "transfers in flight")
	padGB    = flag.Float64("pad-gb", 0, "add so much to the book of the host that is restarted")
	parent   = flag.String("dir", os.TempDir(), "where the clusters keep their data")
	node     = flag.Int("node", 0, "run as this host (for the driver's own use)")
)

func main() {
	if flag.Parse(); *node != 0 {
		log.Fatal(runNode(*systems, *parent, *node, flag.Args()))
	}
	for _, system := range strings.Fields(*systems) {
		if err := run(system); err != nil {
			log.Fatal(system, ": ", err)
		}
	}
}

// process is a host, which answers each word on its input with a number.
type process struct {
	cmd *exec.Cmd
	in  io.Writer
	out *bufio.Reader
}

func start(system, dir string, id int, addrs []string) (*process, error) {
	args := []string{"-systems", system, "-dir", dir, "-node", fmt.Sprint(id), "-for", duration.String(), "-clients", fmt.Sprint(*clients)}
	cmd := exec.Command(os.Args[0], append(args, addrs...)...)
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	return &process{cmd, in, bufio.NewReader(out)}, errors.Join(inErr, outErr, cmd.Start())
}

func (p *process) ask(word string) (n int64, err error) {
	if _, err = fmt.Fprintln(p.in, word); err == nil {
		_, err = fmt.Fscanln(p.out, &n)
	}
	return n, err
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill()
	_ = p.cmd.Wait()
}

func run(system string) error {
	dir, err := os.MkdirTemp(*parent, "ledger-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	defer os.RemoveAll(runtimeDir(dir))
	addrs, err := freeAddrs()
	if err != nil {
		return err
	}
	var all [hosts]*process
	for i := range all {
		if all[i], err = start(system, dir, i+1, addrs); err != nil {
			return err
		}
		defer func() { all[i].kill() }()
	}
	var booked int64
	var loaded time.Duration
	for i := 0; booked == 0; i = (i + 1) % hosts { // only the leader makes any load
		if _, err = all[i].ask("total"); err != nil {
			return err
		}
		began := time.Now()
		if booked, err = all[i].ask("load"); err != nil {
			return err
		}
		loaded = time.Since(began)
	}
	audit := func(p *process) error {
		if total, err := p.ask("total"); err != nil || total != booked {
			return errors.Join(err, fmt.Errorf("a host has booked %d transfers, and %d were acknowledged", total, booked))
		}
		return nil
	}
	if err := errors.Join(audit(all[0]), audit(all[1]), audit(all[2])); err != nil {
		return err
	}

	all[hosts-1].kill()
	if err := pad(hostDir(dir, hosts)); err != nil {
		return err
	}
	began := time.Now()
	if all[hosts-1], err = start(system, dir, hosts, addrs); err != nil {
		return err
	}
	if err := audit(all[hosts-1]); err != nil {
		return err
	}
	took := time.Since(began)
	var read int64
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", all[hosts-1].cmd.Process.Pid))
	_, _ = fmt.Sscanf(string(counters), "rchar: %d", &read)
	fmt.Printf("%s transfers_per_s=%.0f restart_s=%.2f restart_read_mb=%d store_mb=%d book_mb=%d\n", system, float64(booked)/loaded.Seconds(),
		took.Seconds(), read/1e6, size(hostDir(dir, hosts)+"/store")/1e6, size(hostDir(dir, hosts)+"/book-1")/1e6)
	return err
}

func hostDir(dir string, id int) string { return filepath.Join(dir, fmt.Sprint(id)) }
func runtimeDir(dir string) string      { return filepath.Join("/dev/shm", filepath.Base(dir)) }

func freeAddrs() (addrs []string, err error) {
	for range hosts {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs, nil
}

func size(path string) (bytes int64) {
	_ = filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// pad enlarges the book as years of transfers would, with a bucket of large values that the book never reads.
func pad(dir string) error {
	db, err := bolt.Open(dir+"/book-1", 0o600, &bolt.Options{InitialMmapSize: 64 << 30})
	if err != nil {
		return err
	}
	value := make([]byte, 1<<20)
	for n := uint64(0); err == nil && float64(n)*float64(len(value)) < *padGB*1e9; {
		err = db.Update(func(tx *bolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte("padding"))
			for end := n + 128; n < end && err == nil; n++ {
				err = bucket.Put(binary.BigEndian.AppendUint64(nil, n), value)
			}
			return err
		})
	}
	return errors.Join(err, db.Close())
}

// Bench runs one program on hashicorp/raft and on Afloat's adapter in turn: three processes on this machine, with real syncs.
// The clients are goroutines of the leader's process, and each waits for one Apply before it begins the next.
// Every response is checked, and so is the state of every server at the end.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat/hashicorp/internal/either"
)

func main() {
	server := flag.Bool("server", false, "run as one server (for the benchmark's own use)")
	contenders := flag.String("libraries", "afloat hashicorp-wal hashicorp-wal/1 hashicorp-wal/128 hashicorp-bolt", "each as LIBRARY[/MaxRPCsInFlight]")
	loads := flag.String("loads", "1x256 64x256", "each as CLIENTSxBYTES[+MEANPAUSE]; 0 bytes means a mixture of sizes up to 256 KiB")
	rounds := flag.Int("rounds", 3, "how often to run each library")
	duration := flag.Duration("for", 3*time.Second, "the length of each load")
	dir := flag.String("dir", os.TempDir(), "where the servers keep their data")
	flag.Parse()
	if *server {
		if err := serve(); err != nil {
			log.Fatal(err)
		}
		return
	}
	var plan []load
	for word := range strings.FieldsSeq(*loads) {
		l := load{Name: word, For: *duration}
		shape, pause, _ := strings.Cut(word, "+")
		_, err := fmt.Sscanf(shape, "%dx%d", &l.Clients, &l.Bytes)
		if err == nil {
			l.Pause, err = time.ParseDuration(cmp.Or(pause, "0"))
		}
		if err != nil || l.Clients < 1 || l.Bytes < 0 {
			log.Fatalf("%q is not CLIENTSxBYTES[+MEANPAUSE]", word)
		}
		plan = append(plan, l)
	}
	for range *rounds {
		for name := range strings.FieldsSeq(*contenders) {
			if err := trial(name, *dir, plan); err != nil {
				log.Fatalf("%s: %v", name, err)
			}
		}
	}
}

// process is the benchmark's handle on one server's process.
type process struct {
	orders  *json.Encoder
	reports *json.Decoder
}

func (p process) run(l load) (r report, err error) {
	err = cmp.Or(p.orders.Encode(l), p.reports.Decode(&r))
	return r, err
}

// trial runs the loads on one new cluster, and prints a line.
func trial(name, parent string, plan []load) error {
	dir, err := os.MkdirTemp(parent, "afloat-adapter-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	library, inFlight, _ := strings.Cut(name, "/")
	s := setup{Library: either.Library(library)}
	if s.RPCsInFlight, err = strconv.Atoi(cmp.Or(inFlight, "0")); err != nil {
		return err
	}
	var sockets []*os.File
	for _, id := range []raft.ServerID{"a", "b", "c"} {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return err
		}
		socket, err := l.File()
		if err := errors.Join(err, l.Close()); err != nil {
			return err
		}
		defer socket.Close()
		sockets, s.Servers = append(sockets, socket), append(s.Servers, raft.Server{ID: id, Address: raft.ServerAddress(l.Addr().String())})
	}
	var cluster []process
	for i, server := range s.Servers {
		cmd := exec.Command(os.Args[0], "-server")
		cmd.Stderr, cmd.ExtraFiles = os.Stderr, sockets[i:i+1]
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
			return err
		}
		defer func() { _, _ = in.Close(), cmd.Wait() }() // A server ends with its input, and prints its own errors.
		cluster = append(cluster, process{json.NewEncoder(in), json.NewDecoder(out)})
		s.ID, s.Dir = server.ID, filepath.Join(dir, string(server.ID))
		if err := cluster[i].orders.Encode(s); err != nil {
			return err
		}
	}
	return measure(name, cluster, plan)
}

func measure(name string, cluster []process, plan []load) error {
	var acknowledged total
	line := fmt.Sprintf("%-18s", name)
	for _, l := range plan {
		leader, err := settle(cluster, acknowledged)
		if err != nil {
			return err
		}
		r, err := leader.run(l)
		if err != nil {
			return err
		}
		acknowledged.add(r.Acknowledged)
		line += fmt.Sprintf(" | %s %6.0f/s p50 %d p99 %d µs", l.Name, r.PerSecond, r.Median.Microseconds(), r.P99.Microseconds())
		if !r.Leads {
			line += " (cut short by a change of leader)"
		}
	}
	_, err := settle(cluster, acknowledged)
	if err == nil {
		fmt.Println(line)
	}
	return err
}

// settle returns the leader, once there is one and every server has exactly the acknowledged writes.
func settle(cluster []process, want total) (process, error) {
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		leader, equal := -1, true
		for i, p := range cluster {
			r, err := p.run(load{})
			if err != nil {
				return process{}, err
			}
			if equal = equal && r.State == want; r.Leads {
				leader = i
			}
		}
		if equal && leader >= 0 {
			return cluster[leader], nil
		}
	}
	return process{}, errors.New("there is no leader, or some server's state is not that of the acknowledged writes")
}

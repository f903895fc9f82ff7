// Probe is the rig's own application of the library. It puts calls that kv never makes within the rig's reach, and says in its
// log when the library breaks a rule that only a caller can see. run.sh builds it against the source that is being checked.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/route"
)

const requestTimeout = 2 * time.Second

var (
	dir    = flag.String("data", "", "")
	router *route.Client
)

func main() {
	file, id, runtimeDir, keepLog := flag.String("cluster", "", ""), flag.Uint64("id", 0, ""), flag.String("runtime-dir", "", ""), flag.Int64("keep-log", 0, "")
	flag.Parse()
	cluster, err := fleet.LoadCluster(*file)
	check(err)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	config := afloat.Config{ID: afloat.HostID(*id), Dir: filepath.Join(*dir, "store"), RuntimeDir: *runtimeDir, KeepLogBytes: *keepLog,
		RequestTimeout: requestTimeout, MaxPendingBytes: 8 << 20, Release: afloat.Release{Name: "v1"},
		Kinds: []afloat.Kind{{Name: "probe", New: func(afloat.GroupID) afloat.StateMachine { return &table{} }}}}
	supervisor := fleet.Supervised()
	options := fleet.Options{Cluster: cluster, Releases: supervisor.Releases(), Restart: supervisor.Restart(stop)}
	if _, listed := cluster.Host(config.ID); !listed { // It is one of the rig's spares.
		ip := fmt.Sprintf("10.9.%d.2", *id)
		options.Join, options.Self = []string{cluster.Hosts[0].Admin}, fleet.Host{ID: config.ID, Zone: "spare", Raft: ip + ":7101", Client: ip + ":7001", Admin: ip + ":7201"}
	}
	agent, err := fleet.Start(config, options)
	check(err)
	router = route.Serve(agent, func([]byte) error { return nil })
	listener, err := net.Listen("tcp", agent.Self().Client)
	check(errors.Join(err, supervisor.Up()))
	go func() {
		for {
			conn, err := listener.Accept()
			check(err)
			go serve(conn, agent.Host())
		}
	}()
	// Ticks are counted, and not time, since the process may have been frozen.
	tick := time.Tick(requestTimeout / 10)
	for ctx.Err() == nil {
		<-tick
		overdue(30, "after three times the request timeout")
	}
	// The host is not drained, and calls keep coming while it closes, and afterwards.
	err = agent.Close()
	for range 5 {
		<-tick
		overdue(3, "though the host is closed")
	}
	check(err)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// pending has, for each call that has not ended, the number of ticks that it has lasted.
var pending sync.Map

func overdue(ticks int64, when string) {
	for age := range pending.Range {
		if age.(*atomic.Int64).Add(1) > ticks {
			log.Print("PROBE: done has not been called ", when)
			pending.Delete(age)
		}
	}
}

func await(submit func(done func(afloat.Result, error))) (result afloat.Result, err error) {
	var age, calls atomic.Int64
	ended := make(chan struct{})
	pending.Store(&age, nil)
	submit(func(r afloat.Result, e error) {
		if calls.Add(1) > 1 {
			log.Print("PROBE: done was called again")
			return
		}
		result, err = afloat.Result{Data: append([]byte(nil), r.Data...), Index: r.Index}, e
		pending.Delete(&age)
		close(ended)
	})
	<-ended
	return result, err
}

// serve speaks as much of kv's protocol as the rig's clients need. Their keys begin with the group, in braces.
func serve(conn net.Conn, host *afloat.Host) {
	defer conn.Close()
	for in := bufio.NewReader(conn); ; {
		length := func() int {
			line, _ := in.ReadString('\n') // a closed connection gives 0
			return int(number(strings.Trim(line, "*$\r\n")))
		}
		args := make([]string, length())
		for i := range args {
			arg := make([]byte, length()+2)
			if _, err := io.ReadFull(in, arg); err != nil {
				return
			}
			args[i] = string(arg[:len(arg)-2])
		}
		if len(args) == 0 {
			return
		}
		io.WriteString(conn, answer(host, args)+"\r\n")
	}
}

func number(text string) uint64 {
	n, _ := strconv.ParseUint(text, 10, 64)
	return n
}

func answer(host *afloat.Host, args []string) string {
	var id afloat.RequestID
	if args[0] == "TAG" {
		args = args[2:]
	}
	if args[0] = strings.ToUpper(args[0]); args[0] == "ONCE" { // The rig marks its commands, as a door asks.
		id, args = afloat.RequestID{Client: number(args[1]), Seq: number(args[2]), Done: number(args[3])}, args[5:]
	}
	if args[0] == "READONLY" {
		return "+OK"
	}
	digits, _, _ := strings.Cut(strings.TrimPrefix(args[1], "{"), "}")
	g := host.Group(afloat.GroupID(number(digits)))
	if strings.HasPrefix(args[0], "PROBE.") {
		text, err := order(host, g, args)
		if err != nil {
			return failure(map[bool]string{true: "EXISTS", false: "FAILED"}[errors.Is(err, afloat.ErrExists)], err)
		}
		return "+" + text
	}

	// The library promises to copy the data that it is given, so the data is overwritten at once to test that.
	data, _ := json.Marshal(args)
	result, err := await(func(done func(afloat.Result, error)) {
		defer clear(data)
		if args[0] == "GET" {
			g.SubmitRead(data, done)
		} else if args[0] == "MSET" {
			g.Submit(afloat.Request{Command: data, ID: id, Level: 2}, done) // which this kind never has
		} else {
			g.Submit(afloat.Request{Command: data, ID: id}, done)
		}
	})
	notApplied, unknown := errors.Is(err, afloat.ErrNotApplied), errors.Is(err, afloat.ErrUnknown)
	switch {
	case err == nil:
		return fmt.Sprintf("$%d\r\n%s", len(result.Data), result.Data)
	case args[0] == "GET":
		return failure("TRYAGAIN", err)
	case errors.Is(err, afloat.ErrResultLost) && !notApplied:
		return failure("RESULTLOST", err)
	case notApplied == unknown:
		log.Printf("PROBE: a write's error matches ErrNotApplied: %v, and ErrUnknown: %v: %v", notApplied, unknown, err)
	case args[0] == "MSET" && (errors.Is(err, afloat.ErrLevel) || errors.Is(err, afloat.ErrInvalid)):
		return failure("FEATURE", err)
	case notApplied:
		return failure("TRYAGAIN", err)
	}
	return failure("UNKNOWN", err)
}

func failure(word string, err error) string {
	return "-" + word + " " + strings.ReplaceAll(err.Error(), "\n", "; ")
}

// order makes a call that is no read or write. Its arguments are the group, a timeout in milliseconds, and then its own.
func order(host *afloat.Host, g *afloat.Group, args []string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(number(args[2]))*time.Millisecond)
	defer cancel()
	switch args[0] {
	case "PROBE.CONFIRM":
		term, err := g.ConfirmLeadership(ctx, time.Duration(number(args[3]))*time.Millisecond)
		return fmt.Sprint(term), err
	case "PROBE.ADD", "PROBE.ROUTE.ADD", "PROBE.PEEK", "PROBE.ROUTE.PEEK":
		result, err := indexed(ctx, g, args)
		return fmt.Sprintf("%d %d", result.Index, number(string(result.Data))), err
	case "PROBE.RECOVER":
		return "OK", g.Recover(ctx)
	case "PROBE.DISSOLVE":
		return "OK", g.Dissolve(ctx)
	}
	// PROBE.CREATE has a key, its first value and the founders. The state comes slowly, so that a fault can meet it.
	group := afloat.NewGroup{ID: g.ID(), Kind: "probe", Snapshot: func(w io.Writer) error {
		time.Sleep(30 * time.Millisecond)
		return json.NewEncoder(w).Encode(table{args[3]: args[4], "ballast": strings.Repeat(args[4], 100000)})
	}}
	for _, founder := range args[5:] {
		group.Founders = append(group.Founders, afloat.HostID(number(founder)))
	}
	_, err := host.CreateGroup(ctx, group)
	return "OK", err
}

// indexed adds 1 to a key, or peeks at a key after an index, on this host's replica or through the routing client.
func indexed(ctx context.Context, g *afloat.Group, args []string) (afloat.Result, error) {
	add, _ := json.Marshal([]string{"INCRBY", args[3], "1"})
	get, _ := json.Marshal([]string{"GET", args[3]})
	switch args[0] {
	case "PROBE.ADD":
		return await(func(done func(afloat.Result, error)) { g.Submit(afloat.Request{Command: add}, done) })
	case "PROBE.ROUTE.ADD":
		return router.Do(ctx, g.ID(), afloat.Request{Command: add})
	case "PROBE.PEEK":
		return g.PeekAfter(ctx, number(args[4]), get)
	}
	return router.Peek(ctx, g.ID(), number(args[4]), get)
}

type table map[string]string

func (t *table) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		var args []string
		if err := json.Unmarshal(cmd.Data, &args); err != nil {
			return err
		}
		key, old := args[1], (*t)[args[1]]
		switch {
		case args[0] == "DEL":
			delete(*t, key)
			cmd.Result = fmt.Append(nil, min(1, len(old)))
		case args[0] == "INCRBY":
			(*t)[key] = fmt.Sprint(number(old) + number(args[2]))
			cmd.Result = []byte((*t)[key])
		case len(args) == 3, len(args) == 4 && old == "", len(args) == 5 && old == args[4]: // SET, with NX, and with IFEQ
			(*t)[key], cmd.Result = args[2], []byte("OK")
		}
	}
	return nil
}

func (t *table) Query(_ context.Context, query []byte) ([]byte, error) {
	var args []string
	if err := json.Unmarshal(query, &args); err != nil {
		return nil, err
	}
	return []byte((*t)[args[1]]), nil
}

// Snapshot is held up while the host's disk has a file "hold", and shows that by a file "held".
func (t *table) Snapshot(afloat.Point) func(io.Writer) error {
	state := maps.Clone(*t)
	return func(w io.Writer) error {
		for _, err := os.Stat(*dir + "/hold"); err == nil; _, err = os.Stat(*dir + "/hold") {
			os.WriteFile(*dir+"/held", nil, 0o600)
			time.Sleep(10 * time.Millisecond)
		}
		return json.NewEncoder(w).Encode(state)
	}
}

func (t *table) Restore(_ afloat.Point, r io.Reader) error {
	clear(*t)
	return json.NewDecoder(r).Decode(t)
}

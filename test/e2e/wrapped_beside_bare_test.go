package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// tappedRedis is a real Redis behind a tap. The tap records the commands that have the hash tag {kEy}, in any case.
type tappedRedis struct {
	*stockRig
	admin *redis.Client
	// losing makes the tap break the connection of the next such command, in place of its reply.
	losing atomic.Bool

	mu       sync.Mutex
	commands []string
}

func (s shell) startRedis(mode string) *tappedRedis {
	if _, err := exec.LookPath("redis-server"); err != nil {
		s.Skip("this needs redis-server, which .ci/run installs")
	}
	tap, err := net.Listen("tcp", "127.0.0.1:0")
	s.check(err)
	spare := s.spareHost()
	args := []any{"--bind", "127.0.0.1", "--port", portOf(spare.Client), "--dir", s.TempDir(), "--save", ""}
	if mode == "cluster" {
		args = append(args, "--cluster-enabled", "yes", "--cluster-port", portOf(spare.Admin),
			"--cluster-announce-ip", "127.0.0.1", "--cluster-announce-port", portOf(tap.Addr().String()))
	}
	s.spawnCommand(s.command("redis-server", args...))
	r := &tappedRedis{stockRig: &stockRig{addr: tap.Addr().String()}, admin: redis.NewClient(&redis.Options{Addr: spare.Client})}
	r.shell = s
	s.Cleanup(func() { _, _ = tap.Close(), r.admin.Close() })
	s.eventually("Redis serves", func() bool { return r.admin.Ping(s.ctx).Err() == nil })
	if mode == "cluster" {
		s.check(r.admin.Do(s.ctx, "CLUSTER", "ADDSLOTSRANGE", 0, 16383).Err())
		s.eventually("Redis has its slots", func() bool { return r.admin.Exists(s.ctx, "a").Err() == nil })
	}
	go func() {
		for client, err := tap.Accept(); err == nil; client, err = tap.Accept() {
			go r.carry(client, spare.Client)
		}
	}()
	return r
}

func portOf(addr string) string { return addr[strings.LastIndex(addr, ":")+1:] }

func (r *tappedRedis) carry(client net.Conn, addr string) {
	defer client.Close()
	server, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer server.Close()
	var broken atomic.Bool
	go func() {
		defer client.Close()
		buffer := make([]byte, 64<<10)
		for n, err := server.Read(buffer); err == nil && !broken.Load(); n, err = server.Read(buffer) {
			_, _ = client.Write(buffer[:n])
		}
	}()
	for in := redcon.NewReader(client); ; {
		cmd, err := in.ReadCommand()
		if err != nil {
			return
		}
		if name := bytes.ToUpper(cmd.Args[0]); bytes.Contains(bytes.ToLower(cmd.Raw), []byte("{key}")) && string(name) != "COMMAND" {
			r.mu.Lock()
			r.commands = append(r.commands, fmt.Sprintf("%q %q", name, cmd.Args[1:]))
			r.mu.Unlock()
			if r.losing.Swap(false) {
				broken.Store(true)
			}
		}
		_, _ = server.Write(cmd.Raw)
	}
}

// take returns the commands that have arrived since the last call.
func (r *tappedRedis) take() (commands []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	commands, r.commands = r.commands, nil
	return commands
}

// optionsOf returns some options of a library that concern encoding, routing or resending, as members of a JSON object.
func optionsOf(l library, mode string) []string {
	switch {
	case strings.Contains(l.name, "go-redis"):
		return []string{`"Protocol":2`, `"MaxRetries":9`, `"MaxRedirects":9`, `"PoolSize":1`, `"ReadOnly":true`, `"RouteRandomly":true`, `"ClientName":"a"`}
	case strings.Contains(l.name, "redis-py") && mode == "plain":
		return []string{`"decode_responses":true`, `"retries":3`, `"health_check_interval":1`, `"single_connection_client":true`, `"client_name":"a"`}
	case strings.Contains(l.name, "redis-py"):
		return []string{`"decode_responses":true`, `"read_from_replicas":true`, `"cluster_error_retry_attempts":9`, `"reinitialize_steps":1`}
	case strings.Contains(l.name, "ioredis"):
		return []string{
			`"autoResendUnfulfilledCommands":false`, `"enableAutoPipelining":true`, `"keyPrefix":"pRe:"`, `"commandTimeout":600000`,
			`"maxRetriesPerRequest":null`, `"scaleReads":"all"`, `"stringNumbers":true`,
		}
	}
	return []string{`"RESP":2`, `"commandOptions":{"timeout":600000,"rejectInFlight":true}`, `"commandsQueueMaxLength":100`, `"name":"a"`}
}

// randomBatch returns commands that Redis runs, or one command that may be a mistake or have all its words in its name.
func randomBatch(random *rand.Rand) batch {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	b := batch{Stream: random.IntN(2) == 0}
	for range 1 + random.IntN(2)*random.IntN(6) {
		text, count, value := "{kEy}"+pick("a", "A", "é", "ß b"), "{kEy}"+pick("n", "N"), pick("", "miXed", "two  Words", "straße\r\n", "7")
		all := [][]string{
			{"GET", text}, {"get", count}, {"SET", text, value}, {"set", text, value, "nx"}, {"Append", text, value}, {"strlen", text}, {"GETSET", text, value},
			{"incr", count}, {"INCRBY", count, "5"}, {"decrby", count, "2"}, {"del", text, count}, {"MSET", text, value, count, "1"}, {"exists", text},
		}
		b.Commands = append(b.Commands, all[random.IntN(len(all))])
	}
	if args := b.Commands[0]; len(b.Commands) == 1 {
		cut := 1 + random.IntN(len(args))
		joined := append([]string{strings.Join(args[:cut], pick(" ", "  "))}, args[cut:]...)
		b.Stream, b.Commands[0] = true, [][]string{args, joined, joined, {"INCRBY", args[1], "x"}, {"ſet", args[1], "1"}}[random.IntN(5)]
	}
	return b
}

// run returns the replies to generated commands, of which an error is only "error", and the commands that have arrived.
func (r *tappedRedis) run(c *wrappedClient, seed uint64) (replies, arrived []string) {
	r.check(r.admin.FlushAll(r.ctx).Err())
	r.take()
	random := rand.New(rand.NewPCG(seed, 0))
	for range 150 {
		b := randomBatch(random)
		for i, reply := range c.send(b) {
			if isFailure(reply) {
				reply = "error"
			}
			replies = append(replies, fmt.Sprintf("%q got %q", b.Commands[i], reply))
		}
	}
	return replies, r.take()
}

func (s shell) wantSame(what string, bare, wrapped []string) {
	s.Helper()
	bare, wrapped = append(bare, "the end"), append(wrapped, "the end")
	for i := range min(len(bare), len(wrapped)) {
		if bare[i] != wrapped[i] {
			s.Errorf("%s %d: bare, %s; wrapped, %s", what, i, bare[i], wrapped[i])
			return
		}
	}
}

// checkLostReplies loses the reply to some writes, which Afloat need not have, and to a read.
func (r *tappedRedis) checkLostReplies(c *wrappedClient) {
	for _, commands := range [][][]string{
		{{"INCRBY", "{kEy}lost", "1"}}, {{"DECRBY", "{kEy}lost", "1"}}, {{"append", "{kEy}lost", "1"}}, {{"INCRBY {kEy}lost", "1"}},
		{{"GET", "{kEy}lost"}, {"DECR", "{kEy}lost"}}, {{"GET", "{kEy}lost"}},
	} {
		r.losing.Store(true)
		replies := c.send(batch{Commands: commands, Stream: len(commands) == 1})
		r.losing.Store(false)
		r.eventually("the client has recovered", func() bool { return c.send(batch{Commands: [][]string{{"GET", "warm-up"}}})[0] == "=" })
		arrived, last := r.take(), len(commands)-1
		if commands[last][0] != "GET" && (len(arrived) > len(commands) || len(arrived) > last && replies[last][0] != '?') {
			r.Errorf("%q arrived as %s, and got %q", commands, arrived, replies)
		}
	}
}

func TestAWrappedStockClientSendsWhatTheBareOneDoesAndNoWriteTwice(t *testing.T) {
	libraries := shell{t, t.Context()}.supportedLibraries()
	for seed, l := range libraries {
		for _, mode := range []string{"plain", "cluster"} {
			if mode == "cluster" && !l.hasCluster {
				continue
			}
			t.Run(l.name+", "+mode, func(t *testing.T) {
				r := newShell(t).startRedis(mode)
				options := optionsOf(l, mode)
				rand.New(rand.NewPCG(uint64(seed), 1)).Shuffle(len(options), func(i, j int) { options[i], options[j] = options[j], options[i] })
				for half := range slices.Chunk(options, (len(options)+1)/2) {
					t.Logf("with %s", half)
					both := r.startWrapped([]library{l.withOptions(half...).with("RELAY_BARE=1"), l.withOptions(half...)}, r.addr, mode)
					bareReplies, bareCommands := r.run(both[0], uint64(seed))
					replies, commands := r.run(both[1], uint64(seed))
					if len(bareCommands) < 150 {
						t.Errorf("only %d commands have arrived", len(bareCommands))
					}
					r.wantSame("command", bareCommands, commands)
					r.wantSame("reply", bareReplies, replies)
					r.checkLostReplies(both[1])
				}
			})
		}
	}
}

func TestAWrappedNodeRedisKeepsItsTimeoutsAndRunsNothingBehindACancelledCommand(t *testing.T) {
	shell{t, t.Context()}.supportedLibraries()
	r := newShell(t).startRedis("plain")
	for _, version := range []string{"redis-oldest", "redis"} {
		r.succeeds("node", stockScripts+"/cancellation.js", version, portOf(r.addr))
	}
}

func TestAWrappedStockClientThatIsToldToReadFromReplicasKeepsItsOrder(t *testing.T) {
	libraries := shell{t, t.Context()}.supportedLibraries()
	for i, l := range libraries {
		for name, option := range map[string]string{"go-redis": `"RouteRandomly":true`, "redis-py": `"read_from_replicas":true`, "ioredis": `"scaleReads":"slave"`} {
			if strings.Contains(l.name, name) {
				libraries[i] = l.withOptions(option)
			}
		}
	}
	r := newStockRig(newLoneShell(t), local.Options{Hosts: 3, Groups: 2, Release: local.New}, false)
	for _, c := range r.startWrapped(libraries, r.addr, "cluster") {
		for n := range 30 {
			set, get := []string{"SET", c.name, fmt.Sprint(n)}, []string{"GET", c.name}
			got := c.send(batch{Commands: [][]string{set, get, get, {"SET", c.name, "later"}}, Stream: n%2 == 0})
			if want := fmt.Sprint("=", n); !slices.Equal(got, []string{"=OK", want, want, "=OK"}) {
				t.Errorf("%s got %q, after it had set %d", c.name, got, n)
				break
			}
		}
	}
}

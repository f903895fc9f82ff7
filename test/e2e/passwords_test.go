package e2e

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/load"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// go-redis and `afloat bench` stay connected throughout. The other clients are replaced by ones with the new password, as in a deployment.
// A write may cross the close of its connection. With ONCE it is then sent again, and a wrapper must report it as unknown.
func TestStockClientsSeeNoErrorWhileThePasswordIsRotated(t *testing.T) {
	const fresh = "open-barley"
	r := newStockRig(newLoneShell(t), local.Options{Hosts: 4, Replicas: 3, Groups: 8}, true)
	file, beside := r.certs+"/password", r.spareHost().Client
	r.rotating.Store(new(stockPassword))
	door := r.spawnCommand(r.command(newProgram, "door", "--cluster", r.File(), "--listen", beside, r.passwordFlag(),
		"--tls-cert", r.certs+"/host-1/tls.crt", "--tls-key", r.certs+"/host-1/tls.key"))
	r.awaitLine([]string{door.log}, "the door has reached the hosts")
	config, _ := r.credentials()
	everyPortSays := func(password, reply string) {
		for _, addr := range append(r.ClientAddrs(), beside) {
			r.eventually(addr+" says "+reply, func() bool {
				c := r.connect(addr, config)
				defer c.Close()
				got, _ := c.ask("AUTH " + password)
				return strings.HasPrefix(got, reply)
			})
		}
	}
	startScripts := func(mode, otherMode string) {
		r.startScript("node", "callers.js", "ioredis", mode, stockCallers)
		r.startScript("node", "callers.js", "node-redis", otherMode, stockCallers)
		r.startScript(debianPython, "callers.py", "redis-py", mode, stockCallers)
	}
	bench := r.command(newProgram, r.operatorArgs("bench", "--for", 0, "--out", r.certs+"/bench.json", "--rate", 200, "--quiet", r.passwordFlag())...)
	bench.Stderr = r.Output()
	r.check(bench.Start())
	r.Cleanup(func() { _ = bench.Wait() })
	r.startGoRedis("cluster", stockCallers)
	r.startCallers("go-redis cluster"+withONCE, r.newBareGoRedis("cluster"), stockCallers)
	startScripts("plain", "cluster")
	r.addr = beside
	r.startGoRedis("plain", stockCallers)
	r.startCallers("go-redis plain"+withONCE, r.newBareGoRedis("plain"), stockCallers)
	var idle []connection // Each is the last that its door evicts.
	for _, addr := range append(r.ClientAddrs(), beside) {
		c := r.connect(addr, config)
		c.expect("AUTH "+stockPassword, "+OK")
		idle = append(idle, c)
	}

	r.check(os.WriteFile(file, nil, 0o600))
	r.awaitLine([]string{door.log}, "is empty")
	everyPortSays(stockPassword, "+OK")
	r.connect(beside, config).expect("GET n", "-NOAUTH")
	r.check(os.WriteFile(file, []byte(stockPassword), 0o600))

	r.check(os.WriteFile(file+".next", []byte("\uFEFF"+fresh+"\r\n"), 0o600))
	everyPortSays(fresh, "+OK")
	r.rotating.Store(new(fresh))
	startScripts("cluster", "plain")
	r.clientsFlow()
	for _, name := range []string{"ioredis plain", "node-redis cluster", "redis-py plain"} {
		if report := r.clients[name](); report.Answers == 0 || len(report.Problems) > 0 {
			t.Errorf("%s: %+v", name, report)
		}
		delete(r.clients, name)
	}

	r.check(os.Rename(file+".next", file))
	everyPortSays(stockPassword, "-WRONGPASS")
	for _, c := range idle {
		r.check(c.SetReadDeadline(time.Now().Add(patience)))
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("a connection of the old password was not closed: %v", err)
		}
	}
	r.check(r.Kill(r.ctx, 2)) // Every door and client must now make a connection with the new password.
	r.clientsFlow()
	r.revive(2)
	for _, name := range []string{"go-redis plain", "go-redis cluster"} {
		report := r.clients[name]()
		for problem, times := range report.Problems {
			if t.Logf("%s, %d times: %s", name, times, problem); !strings.HasPrefix(problem, "UNKNOWN") {
				t.Fail()
			}
		}
		delete(r.clients, name)
	}
	r.expectNoProblem()
	r.check(bench.Process.Signal(os.Interrupt))
	r.check(bench.Wait()) // It fails if an answer was wrong.
	var report load.Report
	if r.check(json.Unmarshal([]byte(r.textOf(r.certs+"/bench.json")), &report)); report.Total().Failed > 0 {
		t.Errorf("a request of afloat bench failed: %s", report.FirstFailure)
	}
}

func (s shell) textOf(file string) string {
	text, err := os.ReadFile(file)
	s.check(err)
	return string(text)
}

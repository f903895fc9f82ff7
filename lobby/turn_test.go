package lobby

import (
	"crypto/tls"
	"io/fs"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAFloodOfGreetingsKeepsOtherGoroutinesWaitingOnlyForAFew(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const strangers = 1000
	l, config := impatient(10_000, 10_000), Paced(new(tls.Config))
	var answered atomic.Int64
	flood := make(chan struct{})
	for range strangers {
		c := enter(l, "10.0.0.1")
		go func() {
			<-flood
			_, _ = config.GetConfigForClient(&tls.ClientHelloInfo{Conn: c.Meter(c)})
			answered.Add(1)
		}()
	}
	close(flood)
	for before := int64(0); before < strangers; runtime.Gosched() {
		now := answered.Load()
		if now-before > strangers/4 {
			t.Fatalf("this goroutine waited for %d greetings", now-before)
		}
		before = now
	}
}

func TestNoStrangerIsClosedWhileGreetingsWaitForTheirTurn(t *testing.T) {
	l := impatient(1, 100)
	for range maxTurns {
		l.turns <- struct{}{}
	}
	first := enter(l, "10.0.0.1")
	go l.awaitTurn()
	for l.greetings.Load() == 0 {
		runtime.Gosched()
	}
	second := make(chan *caller, 1)
	go func() { second <- enter(l, "10.0.0.1") }()
	for range 10_000 {
		if runtime.Gosched(); first.closed.Load() {
			t.Fatal("it was closed before its turn")
		}
	}
	<-l.turns
	if (<-second).Guest == nil || !first.closed.Load() {
		t.Fatal("it did not give way after its turn")
	}
}

// So every test that reaches a port over TLS shows that its greetings take turns, if it is paced at all.
func TestAGreetingThatCannotTakeATurnIsRefused(t *testing.T) {
	if _, err := Paced(new(tls.Config)).GetConfigForClient(new(tls.ClientHelloInfo)); err == nil {
		t.Fatal("it was answered")
	}
}

func TestEveryPortOfAHostIsPaced(t *testing.T) {
	serves := regexp.MustCompile(`tls\.(Server|NewListener|Listen)\(.*`)
	for _, dir := range []string{"../kv/internal/front", "../fleet", "../internal/transport"} {
		var source []byte
		names, _ := fs.Glob(os.DirFS(dir), "*.go")
		for _, name := range names {
			if text, _ := fs.ReadFile(os.DirFS(dir), name); !strings.HasSuffix(name, "_test.go") {
				source = append(source, text...)
			}
		}
		calls := serves.FindAllString(string(source), -1)
		if len(calls) == 0 || !strings.Contains(string(source), "lobby.Paced(") {
			t.Errorf("%s has no paced port", dir)
		}
		for _, call := range calls {
			if !strings.Contains(strings.ToLower(call), "paced") {
				t.Errorf("%s has %s", dir, call)
			}
		}
	}
}

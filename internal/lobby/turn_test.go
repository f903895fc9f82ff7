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
	"testing/synctest"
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
	go l.awaitTurn(l.turns)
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
	for _, dir := range []string{"../../kv/internal/front", "../../fleet", "../transport"} {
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

// flooded returns a lobby that strangers from 10.0.0.1 fill, and in which greetings wait for turns that do not come until the test ends.
func flooded(t *testing.T) (*Lobby, []*caller) {
	l := impatient(100, 1000)
	var flood []*caller
	for range 100 {
		flood = append(flood, enter(l, "10.0.0.1"))
	}
	for range 300 {
		flood[0].greet()
	}
	for range maxTurns {
		l.turns <- struct{}{}
	}
	go l.awaitTurn(l.turns)
	t.Cleanup(func() { <-l.turns })
	synctest.Wait()
	return l, flood
}

func TestAFloodOfGreetingsDoesNotHoldUpACallerAtAnotherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, flood := flooded(t)
		var answered atomic.Bool
		go func() { // as a port does, it takes connections in the order of the kernel's queue
			enter(l, "10.0.0.1")
			flood[0].Close()
			c := enter(l, "10.0.0.2")
			_, err := Paced(new(tls.Config)).GetConfigForClient(&tls.ClientHelloInfo{Conn: c.Meter(c)})
			answered.Store(err == nil)
		}()
		if synctest.Wait(); !answered.Load() {
			t.Error("it waits for the flood")
		}
	})
}

func TestACallerAtAFloodsAddressWaitsForItsTurnIfAnotherHasBeenAdmittedFromThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, flood := flooded(t)
		flood[0].Admit()
		l.patience = 0
		var refused atomic.Bool
		go func() { refused.Store(enter(l, "10.0.0.1").Guest == nil) }()
		if synctest.Wait(); refused.Load() {
			t.Error("it was turned away")
		}
	})
}

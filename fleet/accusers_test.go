package fleet

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// hang has a stopped host's admin address take calls and answer none, so that a host which asks around waits for its whole timeout.
func (f *testFleet) hang(id afloat.HostID) {
	f.t.Helper()
	f.impersonate(id, func(r *http.Request) (any, error) {
		<-r.Context().Done()
		return nil, errSlow
	})
}

// The three are a quorum, and serve. Host 4 then refuses host 1, as its handshake does.
func TestARetiredHostAnswersNothingWhileItChecksThatNews(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithoutThree(t, true)
		f.stop(4, 5)
		for _, id := range lostThree {
			f.must(f.start(id, "v1"))
		}
		a := f.agent(1)
		g := a.Host().Group(1)
		f.must(retry(f.ctx, forever, func() error { _, err := g.Propose(f.ctx, []byte("+")); return err }))
		f.hang(5)

		a.config.Events.Banned(4)
		read := make(chan error, 1)
		g.SubmitRead(nil, func(_ afloat.Result, err error) { read <- err })
		confirmed := make(chan error, 1)
		go func() { confirmed <- g.Change(f.ctx, afloat.Change{}) }()
		_, err := g.Propose(f.ctx, []byte("+"))
		f.mustFail(err, afloat.ErrUnknown)
		f.mustFail(<-confirmed, afloat.ErrUnknown)
		f.mustFail(<-read, afloat.ErrStopped)
		<-a.Done()
		f.mustFail(a.Err(), ErrRetired, "host 4 says so")
	})
}

// Hosts 5 and 6 reach nobody when they start, so they serve. Host 5 then hears of the recovery from one host, and checks that with the rest.
func TestAHostThatWasGivenUpAnswersNothingWhileItChecksThatNews(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startRecovered(t, func(f *testFleet) { f.secure() })
		dir, err := f.Directory(f.ctx)
		f.must(err)
		f.stop(1, 2, 3, 4)
		f.must(errors.Join(f.start(5, "v1"), f.start(6, "v1")))
		a := f.agent(5)
		g := a.Host().Group(1)
		f.must(retry(f.ctx, forever, func() error { _, err := g.Propose(f.ctx, []byte("+")); return err }))
		f.hang(4)

		asked := make(chan struct{}, 1)
		f.impersonate(1, func(r *http.Request) (any, error) {
			if r.URL.Path == "/v1/directory" && r.URL.RawQuery == "" && isFrom(r, 5) {
				nudge(asked) // that is no long poll, so it is checking
			}
			return dir, nil
		})
		<-asked
		if _, err := g.Propose(f.ctx, []byte("+")); err == nil {
			t.Fatal("host 5 has acknowledged a write after it heard that it was given up")
		}
		f.expectStopped(5)
	})
}

// Host 2 is retired itself, and says again and again that host 3 is.
func TestAFalseAccuserHoldsUpAHostsAnswersOnlyOnce(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startWithRetired(t)
		f.must(f.start(3, "v1"))
		f.stop(5)
		f.hang(5)
		a := f.agent(3)
		accuse := func() (took time.Duration) {
			f.must(retry(f.ctx, forever, func() error { _, err := a.Host().Group(1).Read(f.ctx, nil); return err }))
			began := time.Now()
			a.config.Events.Banned(2)
			_, err := a.Host().Group(1).Propose(f.ctx, []byte("+"))
			f.must(err)
			return time.Since(began)
		}
		if first, second := accuse(), accuse(); first < a.client.timeout || second >= a.client.timeout {
			t.Fatalf("a check takes %v, and the writes took %v and %v", a.client.timeout, first, second)
		}
	})
}

func isFrom(r *http.Request, id afloat.HostID) bool {
	caller, err := certs.Identify(*r.TLS)
	return err == nil && caller.Host == id
}

package main

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// The stage trial-payments of test/promises takes 100 trial balances, under many more faults.
func TestTrialBalancesAddUpThroughAKillAndASplit(t *testing.T) {
	testenv.NeedsRealClock(t)
	c := newCluster(t, 3, 4, 3)
	for _, h := range c.Hosts {
		c.start(h.ID, 0)
	}
	client := c.found()
	k := c.hireClerks()
	audit := func() {
		t.Helper()
		if said, err := c.command("-audit").Output(); err != nil || !strings.HasPrefix(string(said), "201 accounts") || !strings.HasSuffix(string(said), "Total: 0\n") {
			t.Fatalf("a trial balance says %q, %v", said, err)
		}
	}
	k.work()
	splitting, ended := context.WithCancelCause(c.ctx)
	go func() {
		_, err := client.Split(c.ctx, 1)
		ended(err)
	}()
	for splitting.Err() == nil {
		audit()
	}
	if err := context.Cause(splitting); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	c.kill(2)
	audit()
	k.dismiss()

	// The consumer begins at the cut, so the first event that it gets is the one payment after it.
	const trace = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
	c.hosts[0] = c.command("-audit", "-follow", "copy")
	out, err := c.hosts[0].StdoutPipe()
	check(t, errors.Join(err, c.hosts[0].Start()))
	lines := bufio.NewScanner(out)
	lines.Scan()
	c.await("a traced payment is made", func() bool {
		req, _ := http.NewRequestWithContext(c.ctx, http.MethodPut, "http://"+c.Hosts[0].Client+"/accounts/mint/transfers/traced", strings.NewReader(`{"to": "ada", "cents": 5}`))
		req.Header.Set("Traceparent", trace)
		resp, err := web.Do(req)
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	})
	if lines.Scan(); !strings.Contains(lines.Text(), `"id":"traced","traceparent":"`+trace) {
		t.Fatalf("the feed goes on from the cut with %q", lines.Text())
	}
}

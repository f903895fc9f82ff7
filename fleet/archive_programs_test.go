package fleet

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// renamedProgram has every host tell the archiver that it runs the named program, since a test has only one.
type renamedProgram struct {
	http.RoundTripper
	name atomic.Pointer[string]
	// shared, unless it is nil, has the name instead.
	shared *renamedProgram
}

func (p *renamedProgram) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := p.RoundTripper.RoundTrip(r)
	if err != nil || !strings.HasSuffix(r.URL.Path, "/resume") || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	var reply pausedHost
	if err := gob.NewDecoder(resp.Body).Decode(&reply); err != nil {
		return nil, err
	}
	var renamed bytes.Buffer
	reply.Program = *cmp.Or(p.shared, p).name.Load()
	err = gob.NewEncoder(&renamed).Encode(reply)
	resp.Body = io.NopCloser(&renamed)
	return resp, err
}

func TestANewProgramGetsNewSnapshotsBeforeACutCountsAsRestorable(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		live := startFleet(t, 1, 2, 1, "v2")
		store, program := live.newArchive(), new(renamedProgram)
		program.name.Store(new("old"))
		a := live.archiveTo(store, 0, func(c *Client) { program.RoundTripper, c.http.Transport = c.http.Transport, program })
		live.countUp(1, 2)
		old := a.awaitCut()
		program.name.Store(new("new"))
		cut := a.await("the new program has a cut", func(c *timeline.Cut) bool { return c.Restorable() && slices.Contains(c.Programs, "new") })
		for _, g := range cut.Groups {
			if g.Since <= old.Number {
				t.Errorf("the old program served at %s, and the new one would apply the log of %+v", old, g)
			}
		}
	})
}

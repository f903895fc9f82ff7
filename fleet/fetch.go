package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
)

// question is a request for a host's copy of the fleet directory. The zero value asks for the whole copy, at once.
type question struct {
	// query, unless it is "", makes the request a long poll: see [Agent.awaitEdition].
	query string
	// base is the copy of the fleet directory that the caller has, or nil.
	base *Directory
	// skipMarks keeps a long poll waiting through versions that only mark more groups as bootstrapped.
	skipMarks bool
	// tagOnly asks only for the digest of the host's copy. A host of version 0.0.6 (4e5f285d) sends the whole copy
	// anyway.
	tagOnly bool
}

func (q question) header() http.Header {
	h := http.Header{}
	if r := q.base.revision(); r.version > 0 {
		h.Set(sinceHeader, fmt.Sprintf(sinceFormat, r.incarnation, r.version))
	}
	if q.skipMarks && q.base.beingFounded() {
		h.Set(unlessHeader, q.base.tag())
	}
	if q.tagOnly {
		h.Set(preferHeader, tagOnly)
	}
	return h
}

// hear fetches one host's copy of the fleet directory. If the host sends a delta that does not apply, it asks again for
// the whole copy.
func (c *Client) hear(ctx context.Context, from Host, q question) answer {
	heard, _ := c.request(ctx, from, q)
	if errors.Is(heard.err, errChangesMisfit) {
		heard, _ = c.request(ctx, from, question{query: q.query})
	}
	return heard
}

// request sends q to a host once. If the reply has only the digest of the host's copy, it returns that as tag.
func (c *Client) request(ctx context.Context, from Host, q question) (heard answer, tag string) {
	timeout := c.timeout
	if q.query != "" {
		timeout = longPoll + callTimeout
	}
	ctx, cancel := c.fetchLinks.limit(ctx, from.Admin, timeout)
	defer cancel()
	resp, err := c.openWith(ctx, from, "/v1/directory"+q.query, nil, q.header())
	if f, ok := errors.AsType[*fault](err); ok {
		return answer{by: f.by, err: err}, ""
	} else if err != nil {
		return answer{err: err}, ""
	}
	defer resp.Body.Close()
	heard.by = answerer(from, resp)
	if resp.StatusCode == http.StatusNoContent {
		return heard, resp.Header.Get("Etag")
	}
	if heard.dir, err = readCopy(resp, q.base, c.cluster.name()); err == nil {
		err = c.checkCopy(ctx, heard.dir)
	}
	if err != nil {
		heard.dir, heard.err = nil, from.wrap(err)
	}
	return heard, ""
}

// readCopy returns the copy of the fleet directory that a reply carries, whole or as changes to base.
func readCopy(resp *http.Response, base *Directory, cluster string) (*Directory, error) {
	data, err := io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusIMUsed {
		return parseDirectory(data, cluster)
	}
	var c changes
	if err := json.Unmarshal(data, &c); err != nil {
		return nil, err
	}
	dir, err := c.applyTo(base)
	if err != nil {
		return nil, err
	}
	return dir, dir.validateFor(cluster)
}

// hearAll fetches the fleet directory from several hosts at once. They usually have the same copy, so it first asks
// each only for its digest. A copy that is not in have is then fetched only from the first host that names it, as a
// delta from have[0] if possible. A host that names a copy counts exactly as if it had sent it.
func (c *Client) hearAll(ctx context.Context, hosts []Host, have ...*Directory) []answer {
	var fetch question
	if len(have) > 0 {
		fetch.base = have[0]
	}
	answers, copies := make([]answer, len(hosts)), newSharedCopies(have)
	fanOut(len(hosts), func(i int) {
		heard, tag := c.request(ctx, hosts[i], question{tagOnly: true})
		if answers[i] = heard; tag == "" {
			return
		}
		shared, first := copies.named(tag)
		if first {
			answers[i] = c.hear(ctx, hosts[i], fetch)
			shared.settle(answers[i].dir, tag)
			return
		}
		if <-shared.settled; shared.dir == nil {
			answers[i] = c.hear(ctx, hosts[i], fetch)
		} else if answers[i].err = hosts[i].wrap(c.checkCopy(ctx, shared.dir)); answers[i].err == nil {
			answers[i].dir = shared.dir
		}
	})
	return answers
}

// sharedCopies are the copies of the fleet directory that a caller has or is fetching, by their digests. It is safe for
// concurrent use.
type sharedCopies struct {
	mu    sync.Mutex
	byTag map[string]*sharedCopy
}

type sharedCopy struct {
	settled chan struct{}
	dir     *Directory // once settled, it has the tag or is nil
}

// newSharedCopies returns a set that holds the non-nil directories in have.
func newSharedCopies(have []*Directory) *sharedCopies {
	s := &sharedCopies{byTag: map[string]*sharedCopy{}}
	settled := make(chan struct{})
	close(settled)
	for _, dir := range have {
		if dir != nil {
			s.byTag[dir.tag()] = &sharedCopy{settled, dir}
		}
	}
	return s
}

// named returns the copy of the fleet directory with the digest tag. If first is true, the caller must fetch the copy
// and call settle.
func (s *sharedCopies) named(tag string) (shared *sharedCopy, first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if first = s.byTag[tag] == nil; first {
		s.byTag[tag] = &sharedCopy{settled: make(chan struct{})}
	}
	return s.byTag[tag], first
}

// settle publishes the fleet directory that one host sent, or nil. It checks the digest first, so that one host cannot
// forge the answers of the other hosts that named the tag.
func (s *sharedCopy) settle(dir *Directory, tag string) {
	if dir != nil && dir.tag() == tag {
		s.dir = dir
	}
	close(s.settled)
}

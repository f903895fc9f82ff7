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

// question is a request for a host's copy of the directory. The zero value asks for the whole copy, at once.
type question struct {
	// query, unless it is "", makes the request a long poll: see [Agent.awaitEdition].
	query string
	// base is the copy that the caller has, or nil.
	base *Directory
	// skipMarks holds a long poll through the versions of a bootstrap that only mark groups as founded.
	skipMarks bool
	// tagOnly asks only which copy the host has. A host of 4e5f285d sends the copy all the same.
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

// hear asks one host for its copy. The answer is the same whether the copy comes whole or as changes.
func (c *Client) hear(ctx context.Context, from Host, q question) answer {
	heard, _ := c.request(ctx, from, q)
	if errors.Is(heard.err, errChangesMisfit) {
		heard, _ = c.request(ctx, from, question{query: q.query})
	}
	return heard
}

// request sends one question. It also returns the tag, if the reply only names a copy.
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

// readCopy returns the copy that a reply carries, whole or as changes to base.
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

// hearAll asks some hosts at once which copies they have. As a rule all have the same, so each copy that is not among have is fetched from
// only the first host that names it, and as changes to have[0] if possible. A host that names a copy is weighed just as if it had sent it.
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

// sharedCopies are the copies that a caller has or is fetching, by their tags. It is safe for concurrent use.
type sharedCopies struct {
	mu    sync.Mutex
	byTag map[string]*sharedCopy
}

type sharedCopy struct {
	settled chan struct{}
	dir     *Directory // once settled, it has the tag or is nil
}

// newSharedCopies leaves out the copies that are nil.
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

// named returns the copy that has a tag. The caller that is the first to name it must settle it.
func (s *sharedCopies) named(tag string) (shared *sharedCopy, first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if first = s.byTag[tag] == nil; first {
		s.byTag[tag] = &sharedCopy{settled: make(chan struct{})}
	}
	return s.byTag[tag], first
}

// settle takes what one host has sent, or nil. It checks the digest, so that no host can put words into the mouths of the others that named the tag.
func (s *sharedCopy) settle(dir *Directory, tag string) {
	if dir != nil && dir.tag() == tag {
		s.dir = dir
	}
	close(s.settled)
}

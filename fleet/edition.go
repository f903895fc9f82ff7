package fleet

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/afloat-raft/afloat"
)

// A request for a host's copy of the fleet directory may carry these headers. A host of version 0.0.6 (4e5f285d)
// neither sends nor reads them, and always answers with its whole copy.
const (
	// sinceHeader names the incarnation and version that the caller has, as in sinceFormat. The reply may then be 226, with [changes].
	sinceHeader, sinceFormat = "Afloat-Since", "%d/%d"
	// With preferHeader set to tagOnly, the reply is 204, and has only the digest of the host's copy of the fleet
	// directory.
	preferHeader, tagOnly = "Prefer", "return=minimal"
	// unlessHeader holds an entity tag. A long poll keeps waiting while the host's copy has that tag.
	unlessHeader = "Afloat-Unless"
)

// compressFromBytes is the size from which a whole copy of the fleet directory is compressed.
const compressFromBytes = 16 << 10

// edition is a version of the fleet directory that this host has adopted. It caches the encodings and the digest, so
// that each is computed once for all callers.
type edition struct {
	dir     *Directory
	founded bool        // dir.founded()
	held    []Placement // the groups that dir places on this host
	index   changeIndex

	encoded, compressed func() []byte
	tag                 func() string
	outdated            chan struct{} // closed when the host adopts the next edition
}

// newEdition returns dir as this host's current version of the fleet directory, with lazily cached encodings. whole
// returns the fleet directory to send to callers that ask for a whole copy.
func newEdition(dir *Directory, self afloat.HostID, whole func() *Directory) *edition {
	e := &edition{dir: dir, founded: dir.founded(), held: dir.HeldBy(self), tag: sync.OnceValue(dir.tag), outdated: make(chan struct{})}
	e.encoded = sync.OnceValue(func() []byte {
		data, _ := json.Marshal(whole()) //nolint:errchkjson // plain values
		return data
	})
	e.compressed = sync.OnceValue(func() []byte {
		var out bytes.Buffer
		w := gzip.NewWriter(&out)
		_, _ = w.Write(e.encoded()) // a buffer takes all
		_ = w.Close()
		return out.Bytes()
	})
	return e
}

// draftEdition returns the stand-in for the fleet directory that a host uses before the bootstrap, so that hosts and
// operators can find one another. It is made from the cluster file. The host itself uses outline, which has no groups
// and may be nil. Callers are sent the version with groups, since a caller without a cluster file may bootstrap the
// cluster from it. The placement of the groups is computed for the first such caller.
func draftEdition(c Cluster, outline *Directory, self afloat.HostID) *edition {
	return newEdition(cmp.Or(outline, &Directory{}), self, c.draft)
}

// followedBy returns the successor of e for dir, a newer version of the fleet directory. It updates the record of which
// entries changed when, from which deltas are made.
func (e *edition) followedBy(dir *Directory, self afloat.HostID) *edition {
	next := newEdition(dir, self, func() *Directory { return dir })
	next.index = e.index.following(e.dir, dir)
	return next
}

// serveDirectory sends this host's copy of the fleet directory: whole, as a delta, or only its digest.
func (a *Agent) serveDirectory(w http.ResponseWriter, r *http.Request) {
	e := a.awaitEdition(r)
	a.takeSignOfLife(r)
	switch {
	case e == nil:
		w.WriteHeader(http.StatusNoContent)
		return
	case len(e.dir.Hosts) == 0:
		reply(w, nil, errors.New("this host has not heard of the directory yet"))
		return
	case r.Header.Get(preferHeader) == tagOnly:
		w.Header().Set("Etag", e.tag())
		w.WriteHeader(http.StatusNoContent)
		return
	}
	var base revision // zero if the caller names none
	_, _ = fmt.Sscanf(r.Header.Get(sinceHeader), sinceFormat, &base.incarnation, &base.version)
	if c := e.changesSince(base); c != nil {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusIMUsed)
		_ = json.NewEncoder(w).Encode(c) //nolint:errchkjson // an error only means that the caller has gone
		return
	}
	data := e.encoded()
	if len(data) >= compressFromBytes && strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		data = e.compressed()
	}
	reply(w, json.RawMessage(data), nil)
}

// awaitEdition returns the version of the fleet directory to send for a request, which may be a long poll. With
// ?after=VERSION&incarnation=N, it waits for a newer version than that, and returns nil if none comes. Some of the
// directory's lists change within a version, so the caller may also say what it has of them. The wait then also ends
// when there are more than &recoveries=N or &ancestries=N records, or when the sum over the hosts' announcements
// differs from &announced=N.
func (a *Agent) awaitEdition(r *http.Request) *edition {
	e, query := a.edition.Load(), r.URL.Query()
	version, err := strconv.ParseUint(query.Get("after"), 10, 64)
	if err != nil {
		return e
	}
	after := revision{cluster: e.dir.ClusterID, incarnation: e.dir.Incarnation, version: version}
	if n, err := strconv.ParseUint(query.Get("incarnation"), 10, 64); err == nil {
		after.incarnation = afloat.Incarnation(n)
	}
	recorded, err := strconv.Atoi(query.Get("recoveries"))
	announced, unasked := strconv.ParseInt(query.Get("announced"), 10, 64)
	ancestries, uncounted := strconv.Atoi(query.Get("ancestries"))
	fuller := func(dir *Directory) bool {
		return dir.revision() == after && (err == nil && dir.recorded() > recorded || uncounted == nil && len(dir.Ancestries) > ancestries ||
			unasked == nil && dir.announced() != announced)
	}
	unless := r.Header.Get(unlessHeader)
	ctx, cancel := context.WithTimeout(r.Context(), longPoll)
	defer cancel()
	for !e.dir.revision().replaces(after) && !fuller(e.dir) || unless != "" && unless == e.tag() {
		select {
		case <-e.outdated:
			e = a.edition.Load()
			after.cluster = e.dir.ClusterID
		case <-ctx.Done():
			return nil
		case <-a.ctx.Done():
			return nil
		}
	}
	return e
}

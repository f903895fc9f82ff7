package fleet

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// A host asks a dozen others for the directory at each start, and as a rule all have the copy that it has. So it names its copies by
// their digests, as HTTP entity tags, and is sent only one that differs. A version would not do, since the record of recoveries grows
// without one. A host of f88932a2 names no copy, and sends its own whatever it is told. See journal/design/wide-fleets.md.

// tag returns the entity tag of a copy. It is a weak one, since an outline's also stands for the draft, and since the versions
// of a bootstrap share one while they differ only in which groups are marked as founded. There is such a version for nearly every
// host, and no host needs it: none routes clients before the last mark, and a founder goes by the directory's quorum.
func (d *Directory) tag() string {
	if d.beingFounded() {
		d = d.next()
		d.Version = 1
		for i := range d.Groups {
			d.Groups[i].Founded = false
		}
	}
	data, _ := json.Marshal(d) //nolint:errchkjson // plain values
	return fmt.Sprintf(`W/"%x"`, sha256.Sum256(data))
}

// isHeldBy reports whether a request names this edition as one that its caller has.
func (e *edition) isHeldBy(r *http.Request) bool {
	tags := r.Header.Values("If-None-Match")
	return len(tags) > 0 && slices.Contains(tags, e.tag())
}

// heldCopies are the copies of the directory that a caller has, by their tags.
type heldCopies map[string]*Directory

// holding leaves out the copies that are nil.
func holding(dirs ...*Directory) heldCopies {
	held := heldCopies{}
	for _, dir := range dirs {
		if dir != nil {
			held[dir.tag()] = dir
		}
	}
	return held
}

// read returns the copy that a reply carries or names.
func (held heldCopies) read(resp *http.Response, cluster string) (*Directory, error) {
	if resp.StatusCode == http.StatusNotModified {
		if dir := held[resp.Header.Get("Etag")]; dir != nil {
			return dir, nil
		}
		return nil, errors.New("it names a copy of the directory that it was not asked about")
	}
	data, err := io.ReadAll(io.LimitReader(resp.Body, maxReplyBytes))
	if err != nil {
		return nil, err
	}
	return parseDirectory(data, cluster)
}

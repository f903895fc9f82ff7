package fleet

import (
	"bytes"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// cacheNote is the name under which the store keeps the host's copy of the directory.
const cacheNote = "directory"

// hintDelay is how long a change that is only a routing hint to this host may stay unsaved. A save writes the whole directory,
// and a repair or a rebalance makes many versions, few of which concern any one host.
const hintDelay = 20 * time.Second

// cachedCopy is the host's copy as it was read before the store was opened. It is zero if there was none that could be used.
type cachedCopy struct {
	data []byte
	dir  *Directory
}

func readCache(config afloat.Config) cachedCopy {
	if data, err := afloat.ReadNote(config, cacheNote); err == nil {
		if dir, err := parseDirectory(data, config.Cluster); err == nil {
			return cachedCopy{data, dir}
		}
	}
	return cachedCopy{}
}

// loadCache offers the copy that the store has kept, if the store believes it. As a rule that is the one which was read early.
// A store that has turned out old or damaged disowns its notes. Its copy still came from the directory's log, and may be all that is left of that, so the book stands in.
func (a *Agent) loadCache(early cachedCopy) {
	data, err := a.host.Storage().Note(cacheNote)
	dir := early.dir
	if err == nil && (dir == nil || !bytes.Equal(data, early.data)) {
		dir, err = parseDirectory(data, a.config.Cluster)
	}
	switch {
	case err == nil:
		a.saved = dir
		a.offerOurs(dir)
	case !errors.Is(err, fs.ErrNotExist):
		a.log.Warn("the cached directory is unusable, so it is fetched again", "err", err)
	case a.book != nil:
		a.offerOurs(a.book)
	}
}

// saveCache has the store keep an edition, unless it does so already.
func (a *Agent) saveCache(e *edition) {
	if e.dir == a.saved || e.dir.Version == 0 {
		return
	}
	if err := a.host.Storage().SaveNote(cacheNote, e.encoded()); err == nil {
		a.saved = e.dir
	} else if a.ctx.Err() == nil {
		a.log.Warn("the directory could not be cached, so a restart will need another host", "err", err)
	}
}

// onlyHints reports whether an edition differs from a saved copy, which may be nil, in nothing that a host must remember through a crash:
// only in where other hosts' groups are, or in the marks of a bootstrap that is still unfinished. The directory's own hosts save every placement.
func (e *edition) onlyHints(saved *Directory, self afloat.HostID) bool {
	if saved == nil || saved.founded() != e.founded {
		return false
	}
	if !e.founded {
		return saved.tag() == e.tag()
	}
	was, is := saved.frame(), e.dir.frame()
	was.Version = is.Version
	return !is.Own.Has(self) && reflect.DeepEqual(was, is) && slices.Equal(saved.Hosts, e.dir.Hosts) && reflect.DeepEqual(saved.HeldBy(self), e.held)
}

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

// cacheNote is the name under which the store keeps the host's copy of the fleet directory.
const cacheNote = "directory"

// hintDelay is how long the host may put off saving a new directory whose changes are only routing hints for it. A save
// writes the whole directory, and a repair or a rebalance makes many versions, few of which affect any one host.
const hintDelay = 20 * time.Second

// cachedCopy is the host's cached directory, as read before the store was opened. It is zero if there was no usable
// copy.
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

// loadCache has the host start using the copy of the fleet directory that the open store has cached. That is usually
// the same as early, which was read before the store was opened. A store that turns out to be old or damaged discards
// its cached copy. That copy still came from the directory's log, and may be the only one left, so the copy that the
// host started with (a.book) is used instead.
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

// saveCache writes this host's current version of the fleet directory to the store, unless it is already saved.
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

// onlyHints reports whether this version of the fleet directory differs from the saved directory, which may be nil,
// only in ways that the host need not remember after a crash. Those are the placement of other hosts' groups, and the
// progress of an unfinished bootstrap. A host that holds a replica of the fleet directory saves every placement.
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

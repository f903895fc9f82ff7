package afloat

import (
	"cmp"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/internal/wire"
	v1 "github.com/afloat-raft/afloat/internal/wire/v1"
)

// Release is what a build of Afloat knows. Most applications leave it zero, which means the
// current release on the flat backend, or set only Backends. It is a plain value: to make a
// host speak only dialect v1, give it V1().Dialects.
type Release struct {
	// Name is shown in status, and recorded in the store. Nothing depends on it.
	Name string
	// Build tells apart programs of one release, such as before and after a bug fix.
	// It is shown in status. The default is the commit that the program was built from.
	Build string
	// Level is the highest protocol level that the release can read. If it and Dialects are zero, both are the current ones.
	Level uint16
	// Dialects are offered on every connection. The highest in common is used.
	Dialects []Dialect
	// Backends can be opened and migrated to. A new store is made on the first. The default is flat alone.
	// List the oldest first: [RollbackStore] trusts a mirror less if its backend comes after the authority's.
	// Flat files count as the oldest wherever they stand.
	Backends []backend.Driver
}

// Dialect is an encoding of the messages between hosts. Only Afloat's releases have them.
type Dialect interface {
	// Number names the dialect in the handshake.
	Number() uint16
}

func (r Release) withDefaults() Release {
	if r.Level == 0 && len(r.Dialects) == 0 {
		current := currentRelease()
		r.Name = cmp.Or(r.Name, current.Name)
		r.Level, r.Dialects = current.Level, current.Dialects
	}
	if len(r.Backends) == 0 {
		r.Backends = []backend.Driver{flat.Driver()}
	}
	return r
}

// codecs returns the dialects, but for any that are not Afloat's.
func (r Release) codecs() (codecs []wire.Dialect) {
	for _, d := range r.Dialects {
		if codec, ok := d.(wire.Dialect); ok {
			codecs = append(codecs, codec)
		}
	}
	return codecs
}

// V1 is the first release: dialect v1 and protocol level 1.
func V1(backends ...backend.Driver) Release {
	return Release{Name: "v1", Level: 1, Dialects: []Dialect{v1.Dialect()}, Backends: backends}
}

package record

import (
	"cmp"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

const (
	Name       = "STORE"
	SumName    = "STORE.sum"
	StagedName = "STORE.tmp"
	FirstMagic = "AFLOATS1"
	// anchoredMagic begins a record that ends with the anchor's folder. A build that would not keep the anchor refuses it.
	anchoredMagic = "AFLOATSA"
	// maxMendedBytes bounds the search for a wrong byte, whose time grows with the square of the size. A record has a few hundred bytes.
	maxMendedBytes = 4 << 10
)

// Record is the content of STORE, which alone says what the folder's files mean.
// Its bytes are frozen: see docs/internals/formats/store.md. A record that the store has
// published is never changed: amend makes the next one.
type Record struct {
	Cluster string
	Host    backend.HostID
	Release string // the last to write
	// ID is random, and names the store's mark. Copies of the store share it, until
	// one is found to be behind. clusterID is 0 until it is set, and never changes after.
	ID, ClusterID uint64
	// Accepted means that an operator has said that this store is the host's real one.
	Accepted bool

	// Generation counts the writes of the record. sequence is a sync number that
	// the authority had reached before this one.
	Generation, Sequence uint64
	// Boot names the last start. priorBoot is that of the mark which the start
	// found and matched, or 0: a crash may have come before the mark was replaced.
	Boot, PriorBoot uint64
	// LeftMarks, oldest first, say where the store stood at each start that did not
	// find its mark. They tell a mark that the disk has outrun from one that it has missed.
	LeftMarks []Mark
	// AnchorDir, unless "", holds the store's anchor: see anchor.go.
	AnchorDir string

	Authority, Mirror Place
	// Dropping lists former mirrors whose files are not yet all deleted.
	Dropping []Place
	// Kept lists the former authorities that may hold the last copy of a write, oldest first.
	Kept []Kept

	Pending   bool // the mirror is to become the authority
	Paused    bool
	WayBack   bool // the mirror has been the authority; or the evicted one had, and is to be made again
	InStep    bool // the mirror has synced every batch that was acknowledged: see in_step.go
	Importing bool
	Mismatch  string
	// Evicted is the backend of a mirror that was dropped to make room, until there is
	// another. abandoned means that a switch to it was pending, until the next command.
	Evicted   string
	Abandoned bool
	// Checksum is the one that matched when the authority became so, or "".
	Checksum string

	ProtocolFloor uint16
	AppFloors     map[string]uint16

	// Extensions is never changed in place.
	Extensions []Extension
}

func (r *Record) Clone() *Record {
	next := *r
	next.Dropping = slices.Clone(r.Dropping)
	next.Kept = slices.Clone(r.Kept)
	next.LeftMarks = slices.Clone(r.LeftMarks)
	next.AppFloors = map[string]uint16{}
	maps.Copy(next.AppFloors, r.AppFloors)
	return &next
}

// Places returns every instance that the record names.
func (r *Record) Places() []Place {
	all := append([]Place{r.Authority, r.Mirror}, r.Dropping...)
	for _, k := range r.Kept {
		all = append(all, k.Place)
	}
	return slices.DeleteFunc(all, func(p Place) bool { return !p.Exists() })
}

func (r *Record) Pair() uint64 { return r.Authority.Instance + r.Mirror.Instance }

func (r *Record) Target() string {
	if r.Pending {
		return r.Mirror.Backend
	}
	return ""
}

// DropMirror gives the mirror up, leaving its files to be deleted.
func (r *Record) DropMirror() {
	if r.Mirror.Exists() {
		r.Dropping = append(r.Dropping, r.Mirror)
	}
	r.Mirror, r.Mismatch = Place{}, ""
	r.Pending, r.Paused, r.WayBack, r.InStep = false, false, false, false
	r.Evicted, r.Abandoned = "", false
}

// SwapRoles makes the mirror the authority, and keeps the authority as the way back.
func (r *Record) SwapRoles(checksum string) {
	r.Authority, r.Mirror = r.Mirror, r.Authority
	r.Pending, r.WayBack, r.InStep = false, true, false
	r.Checksum = checksum
}

// LiesApart reports whether the two backends may be on different disks.
func (r *Record) LiesApart() bool { return r.Mirror.Parent != r.Authority.Parent }

// MirrorsOutside returns the instances in other folders that a record has as its mirror, or is about to delete.
func (r *Record) MirrorsOutside() []Place {
	return slices.DeleteFunc(append([]Place{r.Mirror}, r.Dropping...), func(p Place) bool { return p.Parent == "" })
}

func (r *Record) HasMirrorOutside(instance uint64) bool {
	return slices.ContainsFunc(r.MirrorsOutside(), func(p Place) bool { return p.Instance == instance })
}

// RollbackTarget resolves the backend that Rollback was given.
func (r *Record) RollbackTarget(to string) string {
	if r.WayBack && r.Mirror.Exists() {
		return cmp.Or(to, r.Mirror.Backend)
	}
	if i := r.LastKept(""); i >= 0 {
		return cmp.Or(to, r.Kept[i].Backend)
	}
	return cmp.Or(to, r.Authority.Backend)
}

func (r *Record) Floor(kind string) backend.Level {
	return backend.FirstLevel.Join(backend.Level{Protocol: r.ProtocolFloor, App: r.AppFloors[kind]})
}

func (r *Record) Floors() map[string]backend.Level {
	floors := make(map[string]backend.Level, len(r.AppFloors))
	for kind := range r.AppFloors {
		floors[kind] = r.Floor(kind)
	}
	return floors
}

func (r *Record) Pin(kind string, level backend.Level) {
	if !r.Floor(kind).Covers(level) {
		level = r.Floor(kind).Join(level)
		r.AppFloors[kind] = level.App
		r.RaiseProtocolFloor(level.Protocol)
	}
}

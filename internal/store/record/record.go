// Package record defines STORE, the small file that says whose a store is and what its other files mean.
//
// A [Record] names the backend that holds the data (the authority), the one that follows it (the mirror), and how far the
// disk had got at the last start. The package encodes and decodes it, and has the changes that keep its fields consistent.
// It writes nothing: package store replaces the file, atomically and durably.
//
// It also has the checksummed framing of the store's other small files, [Seal] and [AppendNumbers].
// docs/internals/formats/store.md gives the bytes, which later builds must always be able to read.
package record

import (
	"cmp"
	"maps"
	"slices"

	"github.com/afloat-raft/afloat/backend"
)

// The files of the record, in the store's folder.
const (
	Name = "STORE"
	// SumName holds the SHA-256 of STORE, for [Mend].
	SumName = "STORE.sum"
	// StagedName holds the next record until it is renamed to STORE.
	StagedName = "STORE.tmp"
)

// Record is the content of STORE. A record that the store has published is never changed: the next one is made from a [Record.Clone].
type Record struct {
	Cluster string
	Host    backend.HostID
	// Release is the last release to have written the record.
	Release string
	// ID is the store's random id, and is part of the name of the file that records how far its disk is synced. Copies
	// of the store share it, until one of them is found to be old.
	ID uint64
	// ClusterID is 0 until the store joins a cluster, and never changes after that.
	ClusterID uint64
	// Accepted means that an operator has said that this store is the host's real one.
	Accepted bool

	// Generation counts the writes of the record.
	Generation uint64
	// Sequence is a batch number that the primary backend had reached before this record was written. Each synced batch
	// takes the next number.
	Sequence uint64
	// Boot is a random id, drawn anew at each start of the store.
	Boot uint64
	// PriorBoot is the id of the earlier start whose watermark (the file in memory that records how far the disk was
	// synced) the last start found and matched, or 0. That watermark still counts, since a crash may have come before
	// the last start replaced it.
	PriorBoot uint64
	// LeftMarks, oldest first, say how far the disk was synced at each start that did not find its watermark, the file
	// in memory that records this. If such a file turns up later, they show whether the disk has run past it or has
	// never reached it.
	LeftMarks []Mark
	// AnchorDir, unless "", is a folder on another volume that is never restored. The store records there how far its
	// disk is synced, so that it can recognise an old copy of the disk even after a reboot.
	AnchorDir string

	// Authority is the backend that serves reads and writes. Mirror, if it exists, is being kept equal to it.
	Authority, Mirror Place
	// Dropping lists the abandoned backends whose files are not yet all deleted.
	Dropping []Place
	// Kept lists the backends that are out of use but may hold the last copy of a write, oldest first.
	Kept []Kept

	// Pending means that the second backend is to become the primary backend.
	Pending bool
	// Paused means that an operator has paused the work on the second backend.
	Paused bool
	// WayBack means that Mirror was once the primary backend, and is kept for a rollback. It stays set after that
	// backend is deleted to free space, so that it is made again.
	WayBack bool
	// InStep means that the second backend has synced every batch that was acknowledged.
	InStep bool
	// Importing means that the primary backend is being filled from a backup, and is not yet complete.
	Importing bool
	// Mismatch, unless "", says where the second backend was found to differ from the primary backend.
	Mismatch string
	// Evicted is the type of a second backend that was deleted to free space, until there is another second backend.
	Evicted string
	// Abandoned means that a switch to the second backend was pending when that was deleted to free space. The
	// operator's next command clears it.
	Abandoned bool
	// Checksum is the checksum on which both backends agreed when the present primary took over, or "".
	Checksum string

	// ProtocolFloor, and AppFloors for each kind of state machine, are the least levels that a release must support to open the store.
	ProtocolFloor uint16
	AppFloors     map[string]uint16

	// Extensions is shared between clones, and so is never changed in place.
	Extensions []Extension
}

// Clone returns a copy that may be changed.
func (r *Record) Clone() *Record {
	next := *r
	next.Dropping = slices.Clone(r.Dropping)
	next.Kept = slices.Clone(r.Kept)
	next.LeftMarks = slices.Clone(r.LeftMarks)
	next.AppFloors = map[string]uint16{}
	maps.Copy(next.AppFloors, r.AppFloors)
	return &next
}

// Places returns every backend instance that the record names.
func (r *Record) Places() []Place {
	all := append([]Place{r.Authority, r.Mirror}, r.Dropping...)
	for _, k := range r.Kept {
		all = append(all, k.Place)
	}
	return slices.DeleteFunc(all, func(p Place) bool { return !p.Exists() })
}

// Pair returns a number that identifies the primary and the second backend together. It stays the same when they swap
// roles.
func (r *Record) Pair() uint64 { return r.Authority.Instance + r.Mirror.Instance }

// Target returns the backend to which a switch is pending, or "".
func (r *Record) Target() string {
	if r.Pending {
		return r.Mirror.Backend
	}
	return ""
}

// DropMirror gives the second backend up, and lists it in Dropping so that its files are deleted.
func (r *Record) DropMirror() {
	if r.Mirror.Exists() {
		r.Dropping = append(r.Dropping, r.Mirror)
	}
	r.Mirror, r.Mismatch = Place{}, ""
	r.Pending, r.Paused, r.WayBack, r.InStep = false, false, false, false
	r.Evicted, r.Abandoned = "", false
}

// SwapRoles makes the second backend the primary, and keeps the former primary as the second backend, for a rollback.
func (r *Record) SwapRoles(checksum string) {
	r.Authority, r.Mirror = r.Mirror, r.Authority
	r.Pending, r.WayBack, r.InStep = false, true, false
	r.Checksum = checksum
}

// LiesApart reports whether the primary backend and the second backend are in different parent folders, and so may be
// on different disks.
func (r *Record) LiesApart() bool { return r.Mirror.Parent != r.Authority.Parent }

// MirrorsOutside returns the second backend and the former mirrors in Dropping, but only those that are outside the
// store's folder.
func (r *Record) MirrorsOutside() []Place {
	return slices.DeleteFunc(append([]Place{r.Mirror}, r.Dropping...), func(p Place) bool { return p.Parent == "" })
}

// HasMirrorOutside reports whether the backend with the given id is a present or abandoned second backend that lies
// outside the store's folder.
func (r *Record) HasMirrorOutside(instance uint64) bool {
	return slices.ContainsFunc(r.MirrorsOutside(), func(p Place) bool { return p.Instance == instance })
}

// RollbackTarget returns the name of the backend that an offline rollback goes to. That is the argument, unless it is
// "". The default is the second backend if that was once the primary, else the newest backend in Kept, else the primary
// itself.
func (r *Record) RollbackTarget(to string) string {
	if r.WayBack && r.Mirror.Exists() {
		return cmp.Or(to, r.Mirror.Backend)
	}
	if i := r.LastKept(""); i >= 0 {
		return cmp.Or(to, r.Kept[i].Backend)
	}
	return cmp.Or(to, r.Authority.Backend)
}

// Floor returns the least level of a kind of state machine that a release must support to open the store.
func (r *Record) Floor(kind string) backend.Level {
	return backend.FirstLevel.Join(backend.Level{Protocol: r.ProtocolFloor, App: r.AppFloors[kind]})
}

// Floors returns the minimum feature level of each kind of state machine for which one has been recorded.
func (r *Record) Floors() map[string]backend.Level {
	floors := make(map[string]backend.Level, len(r.AppFloors))
	for kind := range r.AppFloors {
		floors[kind] = r.Floor(kind)
	}
	return floors
}

// Pin raises to at least level the feature level that a release must support, for a kind of state machine, to open the
// store.
func (r *Record) Pin(kind string, level backend.Level) {
	if !r.Floor(kind).Covers(level) {
		level = r.Floor(kind).Join(level)
		r.AppFloors[kind] = level.App
		r.RaiseProtocolFloor(level.Protocol)
	}
}

package timeline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
)

// Audit checks the cuts and objects that an archive's newest cut needs. Each run lists them all, and reads a few in turn
// against their hashes, so a writer can afford it often. The zero value is ready for one chain.
type Audit struct {
	// seen is the number of the last cut that was read. objects has the number of the cut that lists each object, and
	// hashes has the hash of each cut.
	seen    uint64
	objects map[Object]uint64
	hashes  map[uint64]string
	// unread has what the present pass has yet to read. Each run adds share to credit, and may read that many bytes.
	unread        []sealed
	share, credit int64
}

// sealed is a cut or an object, with the hash that it was stored with. It is needed until needsAfter has passed after.
type sealed struct {
	name, hash string
	after      uint64
	bytes      int64
}

const (
	// A pass over all that is needed takes at most runsPerPass runs, which is a day for an archiver's default. A run
	// reads at least leastShare bytes, and each read counts for at least leastReadBytes.
	runsPerPass    = 2880
	leastShare     = 1 << 20
	leastReadBytes = 64 << 10
)

// Run fails with [ErrDamaged] if something that a restore of c needs is missing, or is read and has changed. It returns how
// many names it has listed.
func (a *Audit) Run(ctx context.Context, store Store, c *Cut) (names int, _ error) {
	needsAfter := c.needsAfter()
	if a.objects == nil {
		a.objects, a.hashes = map[Object]uint64{}, map[uint64]string{}
	}
	maps.DeleteFunc(a.objects, func(o Object, cut uint64) bool { return cut <= needsAfter || o.After < needsAfter })
	maps.DeleteFunc(a.hashes, func(cut uint64, _ string) bool { return cut <= needsAfter })
	a.unread = slices.DeleteFunc(a.unread, func(s sealed) bool { return s.after < needsAfter })
	_, err := walk(ctx, store, min(max(a.seen, needsAfter), c.Number), "", c.Number, func(c *Cut) error {
		for _, o := range slices.Concat(c.Log, c.Snapshots) {
			if o.After >= needsAfter {
				a.objects[o] = c.Number
			}
		}
		a.seen, a.hashes[c.Number] = c.Number, c.Hash
		return nil
	})
	if err != nil {
		return 0, err
	}
	wanted := map[string][]string{}
	for number := needsAfter + 1; number <= c.Number; number++ {
		wanted[cutsFolder] = append(wanted[cutsFolder], cutName(number))
	}
	for o := range a.objects {
		wanted[dataFolder] = append(wanted[dataFolder], o.name())
	}
	for folder, wanted := range wanted {
		listed, err := store.List(ctx, folder, fmt.Sprintf("%s/%012d", folder, needsAfter))
		if err != nil {
			return names, err
		}
		names += len(listed)
		for _, name := range wanted {
			if _, found := slices.BinarySearch(listed, name); !found {
				return names, damage(store, name, fs.ErrNotExist)
			}
		}
	}
	return names, a.readSome(ctx, store)
}

// readSome goes on with the pass over all that is needed, or begins the next.
func (a *Audit) readSome(ctx context.Context, store Store) error {
	if len(a.unread) == 0 {
		a.beginPass()
	}
	for a.credit = min(a.credit, 0) + a.share; a.credit > 0 && len(a.unread) > 0; a.unread = a.unread[1:] {
		next := a.unread[0]
		data, err := readObject(ctx, store, next.name)
		if err != nil {
			return err
		} else if hashOf(data) != next.hash {
			return damage(store, next.name, errors.New("it has changed"))
		}
		a.credit -= next.bytes
	}
	return nil
}

// beginPass takes the names in a random order, so that an archiver which is often restarted does not always read the same.
func (a *Audit) beginPass() {
	for number, hash := range a.hashes {
		a.unread = append(a.unread, sealed{cutName(number), hash, number - 1, leastReadBytes})
	}
	for o := range a.objects {
		a.unread = append(a.unread, sealed{o.name(), o.SHA256, o.After, max(o.Bytes, leastReadBytes)})
	}
	rand.Shuffle(len(a.unread), func(i, j int) { a.unread[i], a.unread[j] = a.unread[j], a.unread[i] })
	var total int64
	for _, s := range a.unread {
		total += s.bytes
	}
	a.share = max(total/runsPerPass+1, leastShare)
}

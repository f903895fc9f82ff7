package timeline

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

// Audit checks that the cuts and objects which an archive's newest cut needs are still there. It lists them, and reads
// each cut only once, so a writer can afford it often. Unlike [Check], it does not find a changed byte. The zero value is
// ready for one chain.
type Audit struct {
	// seen is the number of the last cut that was read. objects has the number of the cut that lists each object.
	seen    uint64
	objects map[Object]uint64
}

// Run fails with [ErrDamaged] if the archive lacks something that a restore of c needs. It returns how many names it has
// listed.
func (a *Audit) Run(ctx context.Context, store Store, c *Cut) (names int, _ error) {
	needsAfter := c.needsAfter()
	if a.objects == nil {
		a.objects = map[Object]uint64{}
	}
	maps.DeleteFunc(a.objects, func(o Object, cut uint64) bool { return cut <= needsAfter || o.After < needsAfter })
	_, err := walk(ctx, store, min(max(a.seen, needsAfter), c.Number), "", c.Number, func(c *Cut) error {
		for _, o := range slices.Concat(c.Log, c.Snapshots) {
			if o.After >= needsAfter {
				a.objects[o] = c.Number
			}
		}
		a.seen = c.Number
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
	return names, nil
}

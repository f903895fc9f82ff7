package store

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat/backend"
)

// parts is a [backend.Source] that has only the readable parts of another.
type parts struct {
	backend.Source
	replicas []backend.Replica
	// losses says what each group lacks that the source was known to have had.
	losses []string
}

func (p *parts) Replicas() ([]backend.Replica, error) { return p.replicas, nil }

// describeLosses names every affected group, however many there are, since only this list tells an operator what to
// restore.
func (p *parts) describeLosses() string {
	return cmp.Or(strings.Join(p.losses, "; "), "none that can be named")
}

// readableParts reads all of a source. It leaves out each replica whose snapshot is damaged, and ends each log before its first damaged entry after the snapshot.
func readableParts(from backend.Source) (*parts, error) {
	all, err := from.Replicas()
	if err != nil {
		return nil, err
	}
	p := &parts{Source: from}
	if lister, ok := from.(backend.LossLister); ok {
		for _, g := range lister.LeftOut() {
			p.losses = append(p.losses, fmt.Sprintf("group %d is left out, since its state is lost", g))
		}
	}
	for _, r := range all {
		if err := checkSnapshot(from, &r.State); unreadable(err) {
			p.losses = append(p.losses, fmt.Sprintf("group %d is left out, since its snapshot is damaged", r.Group))
			continue
		} else if err != nil {
			return nil, err
		}
		last, err := readableUpTo(from, &r)
		if err == nil && last < r.Snapshot.Index && last < r.Last {
			dropCoveredLog(&r)
			last, err = readableUpTo(from, &r)
		}
		if err != nil {
			return nil, err
		} else if last < r.Last {
			p.losses = append(p.losses, fmt.Sprintf("group %d ends at entry %d of %d", r.Group, last, r.Last))
		}
		p.replicas = append(p.replicas, endedAt(r, last))
	}
	return p, nil
}

// endedAt returns a replica without the entries after an index, and with a state that describes no more than that.
func endedAt(r backend.Replica, last uint64) backend.Replica {
	r.Last = last
	r.Terms = slices.DeleteFunc(slices.Clone(r.Terms), func(p backend.Position) bool { return p.Index > last })
	r.Changes = slices.DeleteFunc(slices.Clone(r.Changes), func(e backend.Entry) bool { return e.Index > last })
	return r
}

// readableUpTo returns the index before a log's first entry that cannot be read, or its last.
func readableUpTo(from backend.Source, r *backend.Replica) (uint64, error) {
	done := r.Base.Index
	for width := r.Last - done; done < r.Last; {
		entries, err := from.Entries(r.Group, done+1, min(done+width, r.Last), stepBytes)
		switch {
		case err == nil:
			done += uint64(len(entries))
		case !unreadable(asDamage(err)):
			return 0, err
		case width == 1:
			return done, nil
		default:
			width /= 2
		}
	}
	return done, nil
}

// checkSnapshot reads a state's snapshot, if it has one, and checks its SHA-256.
func checkSnapshot(from backend.Source, state *backend.State) error {
	id, sum := extent{state: state}.blob(), sha256.New()
	if id.Number == 0 {
		return nil
	}
	for n := range state.Snapshot.Chunks() {
		chunk, err := from.Chunk(id, n)
		if err != nil {
			return asDamage(err)
		}
		sum.Write(chunk)
	}
	if [sha256.Size]byte(sum.Sum(nil)) != state.Snapshot.Sum {
		return fmt.Errorf("%w: the snapshot of group %d fails its SHA-256", backend.ErrDamaged, state.Group)
	}
	return nil
}

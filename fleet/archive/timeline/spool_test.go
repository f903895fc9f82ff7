package timeline

import (
	"context"
	"io"
	"testing"

	"github.com/afloat-raft/afloat"
)

// gated is a store that creates nothing until open is closed.
type gated struct {
	Store
	open chan struct{}
}

func (s gated) Create(ctx context.Context, name string, data []byte) error {
	select {
	case <-s.open:
		return s.Store.Create(ctx, name, data)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestASnapshotIsReadToItsEndWhileTheStoreStallsAndTheNextOneWaits(t *testing.T) {
	store := gated{newWriter(t).store, make(chan struct{})}
	pack := NewSpooledPack(t.Context(), store, nil, 1)
	defer pack.Close()
	full := make([]byte, objectBytes)
	check(t, pack.AddSnapshot(t.Context(), 1, func(w io.Writer) (saved afloat.GroupBackup, err error) {
		for i := 0; i <= mostSpooled && err == nil; i++ {
			full[0] = byte(i)
			_, err = w.Write(full)
		}
		return saved, err
	}))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := pack.AddSnapshot(ended, 2, func(io.Writer) (afloat.GroupBackup, error) { return afloat.GroupBackup{}, nil }); err == nil {
		t.Error("another snapshot has begun, though the spool is full")
	}
	close(store.open)
	objects, _, err := pack.Finish(t.Context())
	check(t, err)
	for _, o := range objects {
		_, err := readStored(t.Context(), store, part{Object: o})
		check(t, err)
	}
}

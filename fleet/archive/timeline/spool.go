package timeline

import (
	"context"
	"errors"
	"os"
	"sync"

	"github.com/afloat-raft/afloat/fleet/archive"
)

// A replica cannot drop its log while its snapshot is being read. So a snapshot is read at the host's pace, whatever the
// store does, and its objects wait in temporary files, already encrypted. It is the next group that waits for the store.

const (
	// uploadsAtOnce leaves a share of a narrow link to the log.
	uploadsAtOnce = 4
	// No further snapshot begins while more than mostSpooled objects wait.
	mostSpooled = 2 * uploadsAtOnce
)

// spool holds the objects of a [Pack] until they are stored.
type spool struct {
	ctx     context.Context //nolint:containedctx // An upload outlives the call that has filled its object.
	cancel  context.CancelFunc
	turns   chan struct{}
	uploads sync.WaitGroup
	// waiting counts the objects that are not stored yet, and shrunk is closed and replaced whenever it falls. The
	// pack's mutex guards both.
	waiting int
	shrunk  chan struct{}
}

// NewSpooledPack is like [NewPack], but its writers do not wait for the store. It stores objects until ctx ends. The
// caller must call [Pack.Close].
func NewSpooledPack(ctx context.Context, store Store, sealer archive.Sealer, after uint64) *Pack {
	p := NewPack(store, sealer, after)
	p.spool = &spool{turns: make(chan struct{}, uploadsAtOnce), shrunk: make(chan struct{})}
	p.spool.ctx, p.spool.cancel = context.WithCancel(ctx)
	return p
}

// Close abandons the objects that are not stored yet.
func (p *Pack) Close() {
	if p.spool != nil {
		p.spool.cancel()
		p.spool.uploads.Wait()
	}
}

// awaitRoom returns once few objects wait for the store.
func (p *Pack) awaitRoom(ctx context.Context) error {
	for p.spool != nil {
		p.mu.Lock()
		waiting, shrunk := p.spool.waiting, p.spool.shrunk
		p.mu.Unlock()
		if waiting <= mostSpooled {
			break
		}
		select {
		case <-shrunk:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// storeLater writes an object to a temporary file, and stores it in the background. It reports false if the pack has no
// spool, or the folder for temporary files has no room.
func (p *Pack) storeLater(o Object, data []byte) bool {
	s := p.spool
	if s == nil {
		return false
	}
	file, err := os.CreateTemp("", "afloat-spool-")
	if err != nil {
		return false
	}
	_ = os.Remove(file.Name()) // The open file keeps its data, and a kill then leaves nothing behind.
	if _, err := file.Write(data); err != nil {
		_ = file.Close()
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.waiting++
	s.uploads.Go(func() {
		defer file.Close()
		err := p.upload(o, file)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.fail(err)
		close(s.shrunk)
		s.waiting, s.shrunk = s.waiting-1, make(chan struct{})
	})
	return true
}

func (p *Pack) upload(o Object, file *os.File) error {
	s := p.spool
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
	data := make([]byte, o.Bytes)
	if _, err := file.ReadAt(data, 0); err != nil {
		return err
	} else if hashOf(data) != o.SHA256 {
		return errors.New("a temporary file has changed")
	}
	return p.create(s.ctx, o, data)
}

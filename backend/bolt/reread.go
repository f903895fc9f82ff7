package bolt

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// Open reads every page from the device, but Entries may be answered from cached pages. So Reread walks the tree as it
// is on the device, with the checks that Open makes. bbolt never changes a page that is in use, and rewrites all
// ancestors of a changed page. So once a page and its subtree have been verified, they need not be read again until the
// page has been freed.

// rereadBytes bounds one step of Reread, during which Apply must wait. The bound is raised by twice the bytes written
// since the last step, or the steps might never catch up with the writes.
const rereadBytes = 256 << 10

// soundPage is a page whose whole subtree has been verified.
type soundPage struct {
	firstKey []byte
	// digest and seenSum are the subtree's shares of head.digest and walker.seenSum.
	digest, seenSum uint64
}

var errEnough = errors.New("this step has read enough")

// Reread implements [backend.Rereader]. All functions that it has returned share one set of verified pages, and each
// call of Reread empties that set.
func (b *instance) Reread() func(int) (int, bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sound, b.writtenBytes = map[uint64]soundPage{}, 0
	return func(maxBytes int) (read int, done bool, err error) {
		err = b.use(func() error {
			if b.sound == nil {
				return fmt.Errorf("%w: the file has had to be made again", backend.ErrDamaged)
			} else if err := b.leaveCache(); err != nil {
				return err
			}
			stride := min(maxBytes, rereadBytes+2*b.writtenBytes)
			b.writtenBytes = 0
			return b.withFile(func(f disk.File, size int64, m meta) (err error) {
				read, err = b.rereadSome(f, size, m, stride)
				return err
			})
		})
		if errors.Is(err, errEnough) {
			return read, false, nil
		} else if err == nil {
			err = b.folder.Reread()
		}
		return read, err == nil, err
	}
}

// leaveCache makes the next read of any page come from the device. It unmaps the pages first, because the kernel does
// not evict a mapped page.
func (b *instance) leaveCache() error {
	if err := unmapPages(b.db.Info().Data, b.tx.Size()); err != nil {
		return err
	}
	f, err := b.options.FS.Open(b.path)
	if err != nil {
		return err
	}
	return errors.Join(f.Evict(), f.Close())
}

// rereadSome reads the pages that are not known to be sound. It returns errEnough once their values add up to maxBytes.
func (b *instance) rereadSome(f disk.File, size int64, m meta, maxBytes int) (read int, err error) {
	w, err := newWalker(f, size, m)
	if err != nil {
		return 0, err
	}
	var digest uint64
	w.around = func(page uint64, firstKey []byte, check func() error) error {
		if p, known := b.sound[page]; known && bytes.Equal(firstKey, p.firstKey) {
			digest, w.seenSum = digest+p.digest, w.seenSum+p.seenSum
			return nil
		} else if read > 0 && read >= maxBytes {
			return errEnough
		}
		before := soundPage{digest: digest, seenSum: w.seenSum}
		err := check()
		if err == nil {
			b.sound[page] = soundPage{bytes.Clone(firstKey), digest - before.digest, w.seenSum - before.seenSum}
		}
		return err
	}
	err = w.walk(func(key, value []byte) error {
		if read += len(key) + len(value); !bytes.Equal(key, headKey) {
			digest += sealOf(value)
		} else if !bytes.Equal(value, seal(headKey, b.committed.append(nil))) {
			return fmt.Errorf("%w: the head is not that of the last commit", backend.ErrDamaged)
		}
		_, err := unseal(key, value)
		return err
	})
	if err == nil && digest != b.committed.digest {
		err = errWrongDigest
	}
	return read, err
}

// forgetFreedPages removes the free pages from the verified set. It runs after each commit, since the next commit may
// reuse them.
func (b *instance) forgetFreedPages() {
	if len(b.sound) == 0 {
		return
	}
	err := b.withFile(func(f disk.File, size int64, m meta) error {
		w, err := newWalker(f, size, m)
		for page := 0; err == nil && page < len(w.seen); page++ {
			if w.seen[page] {
				delete(b.sound, uint64(page))
			}
		}
		return err
	})
	if err != nil {
		clear(b.sound)
	}
}

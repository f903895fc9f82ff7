package timeline

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// objectBytes is the amount of records at which an object is full, and is stored.
const objectBytes = 16 << 20

// sort is the type of a record in an object.
type sort byte

const (
	// entries marks a record with a group's next log entries, in their canonical encoding.
	entries sort = iota + 1
	// A snapshot is stored as a snapshotBegins record, snapshotBytes records, and a snapshotEnds record with its
	// description. Another snapshotBegins for the same group discards the earlier attempt.
	snapshotBegins
	snapshotBytes
	snapshotEnds
)

type record struct {
	group afloat.GroupID
	sort  sort
	data  []byte
}

// Pack combines the log entries or snapshots of many groups into a few objects. It is safe for concurrent use, with one
// goroutine for each group.
type Pack struct {
	store  Store
	sealer archive.Sealer
	after  uint64
	// spool is nil if a writer stores the object that it has filled.
	spool *spool

	mu      sync.Mutex
	records []byte
	objects []Object
	bytes   int64
	// failure is the error of the first object that could not be stored. The pack is then incomplete.
	failure error
}

// NewPack begins a set of objects for a restore point that follows the one numbered after. If sealer is nil, they are
// not encrypted.
func NewPack(store Store, sealer archive.Sealer, after uint64) *Pack {
	return &Pack{store: store, sealer: sealer, after: after}
}

// AddEntries adds a group's next entries, each as backend.AppendEntry encodes it.
func (p *Pack) AddEntries(ctx context.Context, group afloat.GroupID, encoded []byte) error {
	return p.add(ctx, record{group, entries, encoded})
}

// AddSnapshot adds the output of write as a group's snapshot, replacing any earlier attempt.
func (p *Pack) AddSnapshot(ctx context.Context, group afloat.GroupID, write func(io.Writer) (afloat.GroupBackup, error)) error {
	if err := p.awaitRoom(ctx); err != nil {
		return err
	}
	if err := p.add(ctx, record{group: group, sort: snapshotBegins}); err != nil {
		return err
	}
	saved, err := write(writerFunc(func(data []byte) error { return p.add(ctx, record{group, snapshotBytes, data}) }))
	if err != nil {
		return err
	}
	described, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return p.add(ctx, record{group, snapshotEnds, described})
}

type writerFunc func([]byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }

// add appends a record. The caller that fills an object stores it, while other callers fill the next.
func (p *Pack) add(ctx context.Context, r record) error {
	p.mu.Lock()
	p.records = append(binary.AppendUvarint(p.records, uint64(r.group)), byte(r.sort))
	p.records = append(binary.AppendUvarint(p.records, uint64(len(r.data))), r.data...)
	p.bytes += int64(len(r.data))
	return p.flushAndUnlock(ctx, objectBytes)
}

func (p *Pack) flushAndUnlock(ctx context.Context, leastBytes int) error {
	defer p.mu.Unlock()
	if p.failure != nil || len(p.records) < leastBytes {
		return p.failure
	}
	records, place := p.records, len(p.objects)
	p.records, p.objects = nil, append(p.objects, Object{})
	p.mu.Unlock()
	stored, err := p.storeObject(ctx, records)
	p.mu.Lock()
	p.objects[place] = stored
	p.fail(err)
	return p.failure
}

// fail records err, unless it is nil or another came first. The caller holds p.mu.
func (p *Pack) fail(err error) {
	if err != nil && p.failure == nil {
		p.failure = fmt.Errorf("write to %s: %w", p.store, err)
	}
}

func (p *Pack) storeObject(ctx context.Context, records []byte) (Object, error) {
	data := compress(records)
	if p.sealer != nil {
		var sealed bytes.Buffer
		w, err := p.sealer.Seal(&sealed)
		if err != nil {
			return Object{}, err
		}
		if _, err := w.Write(data); err != nil {
			return Object{}, err
		}
		if err := w.Close(); err != nil {
			return Object{}, err
		}
		data = sealed.Bytes()
	}
	o := Object{After: p.after, Bytes: int64(len(data)), SHA256: hashOf(data)}
	if p.storeLater(o, data) {
		return o, nil
	}
	return o, p.create(ctx, o, data)
}

func (p *Pack) create(ctx context.Context, o Object, data []byte) error {
	if err := p.store.Create(ctx, o.name(), data); !errors.Is(err, fs.ErrExist) { // The name includes the hash, so an existing object has the same bytes.
		return err
	}
	return nil
}

// Err returns why the pack can no longer be finished, or nil.
func (p *Pack) Err() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failure
}

// Finish stores the remaining records, and may be called only after all other calls have returned. It returns the
// objects to list in the cut (restore point), and the total size of the data that was added.
func (p *Pack) Finish(ctx context.Context) (objects []Object, bytes int64, err error) {
	p.mu.Lock()
	if err := p.flushAndUnlock(ctx, 1); err == nil && p.spool != nil {
		p.spool.uploads.Wait()
	}
	return p.objects, p.bytes, p.Err()
}

// part is a stored object of log entries or snapshots, with the number of the restore point (cut) that lists it.
type part struct {
	Object
	cut  uint64
	keys []string
}

func partsOf(c *Cut, objects []Object) (parts []part) {
	for _, o := range objects {
		parts = append(parts, part{o, c.Number, c.Keys})
	}
	return parts
}

// readStored returns a part's bytes as they are stored, after verifying their hash.
func readStored(ctx context.Context, store Store, p part) ([]byte, error) {
	data, err := readObject(ctx, store, p.name())
	if err == nil && hashOf(data) != p.SHA256 {
		return nil, damage(store, p.name(), fmt.Errorf("it has %d bytes with the SHA-256 %.12s, and cut %d says %d with %.12s", len(data), hashOf(data), p.cut, p.Bytes, p.SHA256))
	}
	return data, err
}

// readParts visits the records of some parts in order, each with the number of its cut (restore point).
func readParts(ctx context.Context, store Store, opener archive.Opener, parts []part, visit func(cut uint64, r record) error) error {
	type opened struct {
		part
		records []byte
	}
	return readAhead(ctx, len(parts), func(ctx context.Context, i int) (opened, error) {
		data, err := readStored(ctx, store, parts[i])
		if err != nil {
			return opened{}, err
		}
		if data, err = unseal(data, parts[i].keys, opener); err != nil {
			return opened{}, fmt.Errorf("open %s in %s: %w", parts[i].name(), store, err)
		}
		if data, err = decompress(data); err != nil {
			return opened{}, damage(store, parts[i].name(), err)
		}
		return opened{parts[i], data}, nil
	}, func(o opened) error {
		for rest := o.records; len(rest) > 0; {
			r, ok := cutRecord(&rest)
			if !ok {
				return damage(store, o.name(), errors.New("a record is cut short"))
			}
			if err := visit(o.cut, r); errors.Is(err, errMisfit) {
				return damage(store, o.name(), err)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

func unseal(data []byte, keys []string, opener archive.Opener) ([]byte, error) {
	if len(keys) == 0 {
		return data, nil
	}
	var r io.Reader
	err := archive.ErrNeedsKey
	if opener != nil {
		r, err = opener.Open(bytes.NewReader(data))
	}
	if err != nil {
		return nil, fmt.Errorf("%w; it needs the private key of one of %q", err, keys)
	}
	return io.ReadAll(r)
}

// cutRecord decodes the first record in *b, and advances *b past it.
func cutRecord(b *[]byte) (r record, ok bool) {
	group, n := binary.Uvarint(*b)
	if n <= 0 || n == len(*b) {
		return r, false
	}
	r.group, r.sort = afloat.GroupID(group), sort((*b)[n])
	rest := (*b)[n+1:]
	size, n := binary.Uvarint(rest)
	if n <= 0 || size > uint64(len(rest)-n) {
		return r, false
	}
	r.data, *b = slices.Clip(rest[n:n+int(size)]), rest[n+int(size):]
	return r, true
}

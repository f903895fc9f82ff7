package sorted

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/afloat-raft/afloat/disk"
)

// Placing has the options for writing a run.
type Placing struct {
	// Oldest means that no older run lies below this one. It then needs no deletions, and no filter, since a lookup
	// ends there anyway.
	Oldest bool
	// Paced writes the run within the budget for bulk I/O.
	Paced bool
}

// Write writes rows to a new run, and returns it with a reference count of 0, or nil if there are no rows to keep. The
// file's contents are durable on return, but its name only after [Folder.Sync]. After an error, the file stays until
// [Folder.Sweep].
func (f *Folder) Write(rows Rows, placing Placing) (*Run, error) {
	w := writers.Get().(*writer) //nolint:forcetypeassert // nothing else is put there
	defer writers.Put(w)
	w.run, w.placing, w.file, w.written = f.Run(Info{Number: rand.Uint64()}), placing, nil, 0
	w.out, w.pageAt, w.last, w.hashes = w.out[:0], 0, w.last[:0], w.hashes[:0]
	w.guide.reset()
	w.root.reset()
	for rows.Next() && f.files.Fuse.Cause() == nil {
		if key, value := rows.Row(); value != nil || !placing.Oldest {
			w.add(key, value)
		}
	}
	if w.run.Rows > 0 && rows.Err() == nil {
		w.finish()
	}
	if w.file != nil {
		_ = w.file.Close() // It was synced, or is of no use.
	}
	if err := cmp.Or(rows.Err(), f.files.Fuse.Cause()); err != nil || w.run.Rows == 0 {
		return nil, err
	}
	return w.run, nil
}

// indexWriter builds an [index].
type indexWriter struct{ entries, fences []byte }

func (x *indexWriter) reset() { x.entries, x.fences = x.entries[:0], x.fences[:0] }

// add adds the index entry for a block. The block's separator key must already have been appended to x.fences.
func (x *indexWriter) add(block extent) {
	x.entries = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(x.entries, block.offset), uint32(block.bytes))
	x.entries = binary.LittleEndian.AppendUint32(x.entries, uint32(len(x.fences)))
}

func (x *indexWriter) appendTo(b []byte) []byte {
	return append(append(binary.LittleEndian.AppendUint32(b, uint32(len(x.entries)/entryBytes)), x.entries...), x.fences...)
}

type writer struct {
	run     *Run
	placing Placing
	// file is nil until the first section is written. out buffers the current section, in which the current page begins
	// at pageAt.
	file    disk.File
	written uint64
	out     []byte
	pageAt  int
	// last is the last key added. hashes has the hashes of the current section's keys, for its filter.
	last        []byte
	hashes      []uint64
	guide, root indexWriter
}

var writers = sync.Pool{New: func() any { return new(writer) }}

func (w *writer) add(key, value []byte) {
	shared := sharedBytes(w.last, key)
	if w.last = append(w.last[:shared], key[shared:]...); len(w.out) == w.pageAt {
		fence := key[:min(shared+1, len(key))]
		if w.guide.fences, shared = append(w.guide.fences, fence...), 0; w.pageAt == 0 {
			w.root.fences = append(w.root.fences, fence...)
		}
	}
	if w.out = appendRow(w.out, shared, key, value); !w.placing.Oldest {
		w.hashes = append(w.hashes, xxhash.Sum64(key))
	}
	if w.run.Rows++; value == nil {
		w.run.Deletions++
	}
	if len(w.out)-w.pageAt >= pageBytes {
		if w.guide.add(w.endBlock()); len(w.guide.entries) == sectionPages*entryBytes || len(w.guide.fences) >= fenceBytes {
			w.endSection()
			w.flush()
		}
	}
}

func (w *writer) endBlock() extent {
	offset := w.written + uint64(w.pageAt)
	w.out = binary.LittleEndian.AppendUint32(w.out, w.run.checksum(offset, w.out[w.pageAt:]))
	block := extent{offset, uint64(len(w.out) - w.pageAt)}
	w.pageAt = len(w.out)
	return block
}

func (w *writer) endSection() {
	size := filterBytes(len(w.hashes))
	w.out = slices.Grow(w.guide.appendTo(w.out), size)
	filter := Filter(w.out[len(w.out):][:size])
	clear(filter)
	for _, hash := range w.hashes {
		filter.Add(hash)
	}
	w.out, w.hashes = w.out[:len(w.out)+size], w.hashes[:0]
	w.root.add(w.endBlock())
	w.guide.reset()
}

// flush writes w.out to the file, which it creates if need be. A failure stops all further writes to the database.
func (w *writer) flush() {
	files, path := w.run.folder.files, w.run.path()
	files.Fuse.Change(func() (err error) {
		if w.file == nil {
			if w.file, err = files.FS.Create(path); err == nil && w.placing.Paced {
				_ = w.file.Close() // Nothing was written through it.
				w.file, err = files.Bulk.Edit(path)
			}
		}
		if err == nil {
			_, err = w.file.WriteAt(w.out, int64(w.written))
		}
		return err
	})
	w.written, w.out, w.pageAt = w.written+uint64(len(w.out)), w.out[:0], 0
}

func (w *writer) finish() {
	if len(w.out) > w.pageAt {
		w.guide.add(w.endBlock())
	}
	if len(w.out) > 0 {
		w.endSection()
	}
	w.out = w.root.appendTo(w.out)
	w.run.Root = w.endBlock().offset
	w.flush()
	w.run.Bytes = w.written
	w.run.folder.files.Fuse.Change(func() error { return w.file.Sync() })
}

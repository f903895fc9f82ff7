package pebble

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/afloat-raft/afloat/disk"
)

// A key-value engine writes each value twice: to its write-ahead log, and again when
// the memtable is flushed. Entries here are written once. They go into the file of
// Pebble's log, and stay there; what Pebble stores under a run's key is a pointer.
//
// So a log file is a sequence of frames of two kinds. One holds the runs of a batch,
// and the other holds bytes of Pebble's own. Pebble is shown only the latter, up to
// the first frame of either kind that fails its checksum. Runs are written before the
// commit that points at them, so one sync covers both, and a pointer never survives
// a crash without its run.

const (
	// A frame's header is its checksum, and then twice its length plus its kind.
	frameHeaderBytes = 8
	engineFrame      = 0
	runsFrame        = 1
	// logStepBytes is how far a small batch grows the file.
	logStepBytes = 64 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	zeroPage   [disk.PageBytes]byte
)

// frameSum covers a frame's place as well as its bytes, so that none passes that a reused file held before.
func frameSum(id fileID, offset int64, frame []byte) uint32 {
	var place [16]byte
	binary.BigEndian.PutUint64(place[0:], uint64(id))
	binary.BigEndian.PutUint64(place[8:], uint64(offset))
	return crc32.Update(crc32.Checksum(place[:], castagnoli), castagnoli, frame[crc32.Size:])
}

// walkFrames returns Pebble's bytes in a log file, and where its last whole frame ends.
func walkFrames(id fileID, content []byte) (engine []byte, end int) {
	for len(content)-end >= frameHeaderBytes {
		word := int(binary.BigEndian.Uint32(content[end+crc32.Size:]))
		next := end + frameHeaderBytes + word/2
		if word < 2 || next > len(content) || frameSum(id, int64(end), content[end:next]) != binary.BigEndian.Uint32(content[end:]) {
			break
		}
		if word%2 == engineFrame {
			engine = append(engine, content[end+frameHeaderBytes:next]...)
		}
		end = next
	}
	return engine, end
}

// logTail is the end of the log, which Apply and Pebble's own goroutine both write to.
type logTail struct {
	mu sync.Mutex // is held across a write, but not across a sync
	// file is nil while Pebble moves on to the next. opened is signalled when it has.
	file   *logFile
	opened chan struct{}
}

// logFile is a log file that is being written. Its own fields are under logTail.mu.
type logFile struct {
	*file
	id fileID
	// end is where the next frame goes, and unsynced says that frames may have come since the last sync began.
	end      int64
	unsynced bool
	// smallBatches says that the last runs took less than a page.
	smallBatches bool
	buffer       []byte
}

func (t *logTail) begin(f *logFile) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.file = f
	signal(t.opened)
}

// bytes returns how much the present file holds.
func (t *logTail) bytes() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.file == nil {
		return 0
	}
	return t.file.end
}

// appendRuns writes a frame whose header is yet to be filled in, and returns its place.
// If that fails, or stop is closed, the fuse has blown and the place means nothing.
func (t *logTail) appendRuns(frame []byte, stop <-chan struct{}) (id fileID, offset int64) {
	for t.mu.Lock(); t.file == nil; t.mu.Lock() {
		t.mu.Unlock()
		select {
		case <-t.opened:
		case <-stop:
			return 0, 0
		}
	}
	defer t.mu.Unlock()
	f := t.file
	offset, f.smallBatches = f.end, len(frame) < disk.PageBytes
	f.appendFrame(runsFrame, frame)
	return f.id, offset
}

// Write is for Pebble's own bytes.
func (f *logFile) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	f.files.log.mu.Lock()
	defer f.files.log.mu.Unlock()
	f.buffer = append(append(f.buffer[:0], zeroPage[:frameHeaderBytes]...), p...)
	f.appendFrame(engineFrame, f.buffer)
	return len(p), nil
}

// appendFrame may use the room after the frame's end. An error blows the fuse.
func (f *logFile) appendFrame(kind int, frame []byte) {
	const page = disk.PageBytes
	binary.BigEndian.PutUint32(frame[crc32.Size:], uint32(2*(len(frame)-frameHeaderBytes)+kind))
	binary.BigEndian.PutUint32(frame, frameSum(f.id, f.end, frame))
	start := f.end
	f.end, f.unsynced = start+int64(len(frame)), true
	if f.end < f.size && (f.end+page-1)/page > (start+page-1)/page {
		// To write only the start of a page, the kernel would first read the rest from the disk.
		frame = append(frame, zeroPage[:min(-f.end&(page-1), f.size-f.end)]...)
	}
	_, _ = f.WriteAt(frame, start)
	if f.end <= f.size {
		return
	}
	// A sync that grows a file must write its metadata too, so small batches grow it ahead.
	f.size = f.end
	for until := f.size + logStepBytes - f.size%logStepBytes; f.smallBatches && f.size < until; {
		n, _ := f.WriteAt(zeroPage[f.size%page:], f.size)
		f.size += int64(n)
	}
}

func (f *logFile) Sync() error {
	f.files.log.mu.Lock()
	f.unsynced = false
	f.files.log.mu.Unlock()
	return f.file.Sync()
}

func (f *logFile) SyncData() error                         { return f.Sync() }
func (f *logFile) SyncTo(int64) (fullSync bool, err error) { return true, f.Sync() }

// Close syncs any runs that came after Pebble's last sync. Their commit will be in the next file.
func (f *logFile) Close() error {
	t := &f.files.log
	t.mu.Lock()
	if t.file == f {
		t.file = nil
	}
	unsynced := f.unsynced
	t.mu.Unlock()
	if unsynced {
		_ = f.file.Sync() // an error blows the fuse
	}
	return f.file.Close()
}

// replayFile is Pebble's part of a log file, for it to recover from.
type replayFile struct {
	*file
	content *bytes.Reader
}

func (fsys *files) openLog(name string, id fileID) (vfs.File, error) {
	f, err := fsys.openToRead(name)
	if err != nil {
		return nil, err
	}
	content := make([]byte, f.size)
	if _, err := f.ReadAt(content, 0); err != nil && err != io.EOF {
		_ = f.Close()
		return nil, err
	}
	engine, _ := walkFrames(id, content)
	f.size = int64(len(engine))
	return replayFile{f, bytes.NewReader(engine)}, nil
}

func (f replayFile) Read(p []byte) (int, error)                 { return f.content.Read(p) }
func (f replayFile) ReadAt(p []byte, offset int64) (int, error) { return f.content.ReadAt(p, offset) }

// logKeeper is a cleaner of the kind that needs the content of old logs, so that
// Pebble does not reuse them. It leaves every file to files.Remove, which keeps the logs.
type logKeeper[FileType any] struct{ pebble.ArchiveCleaner }

func (logKeeper[FileType]) Clean(fsys vfs.FS, _ FileType, path string) error {
	return fsys.Remove(path)
}

// newLogKeeper infers the type of Clean's parameter, which Pebble does not export.
func newLogKeeper[FileType any](_ func(vfs.FS, FileType, string) error) logKeeper[FileType] {
	return logKeeper[FileType]{}
}

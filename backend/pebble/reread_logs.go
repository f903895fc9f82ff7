package pebble

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"
)

// extent describes a prefix of a log by its length and its checksum.
type extent struct {
	bytes int64
	sum   uint32
}

func (e *extent) add(p []byte) {
	e.bytes, e.sum = e.bytes+int64(len(p)), crc32.Update(e.sum, crc32.IEEETable, p)
}

type syncedLog struct {
	path string
	extent
}

// syncedLogs has the synced prefix of each log that this process has written and that Pebble has not removed or reused,
// oldest first.
type syncedLogs struct {
	sync.Mutex
	logs []syncedLog
}

func (s *syncedLogs) note(path string, synced extent) {
	s.Lock()
	defer s.Unlock()
	if n := len(s.logs); n == 0 || s.logs[n-1].path != path { // Pebble closes one log before it begins the next.
		s.logs = append(s.logs, syncedLog{path: path})
	}
	s.logs[len(s.logs)-1].extent = synced
}

func (s *syncedLogs) forget(path string) {
	s.Lock()
	defer s.Unlock()
	s.logs = slices.DeleteFunc(s.logs, func(l syncedLog) bool { return l.path == path })
}

func (s *syncedLogs) all() []syncedLog {
	s.Lock()
	defer s.Unlock()
	return slices.Clone(s.logs)
}

func hasLog(logs []syncedLog, path string) bool {
	return slices.ContainsFunc(logs, func(l syncedLog) bool { return l.path == path })
}

// liveLogs returns the logs that Open would replay. Pebble reports only how many those are. So a new log is added to
// the list only once Pebble counts it, and the list is read before the count. While a log is being created, the result
// may have one too many, but never too few.
func (b *instance) liveLogs() (logs []syncedLog, err error) {
	logs = b.files.synced.all()
	err = b.use(func() error {
		logs = logs[max(0, len(logs)-int(b.db.Metrics().WAL.Files)):]
		return nil
	})
	return logs, err
}

// logReading is the progress in verifying one log: the prefix read so far, and the synced prefix that it must match
// next.
type logReading struct{ read, goal extent }

// checkLogs continues to verify the logs. It is done once it has covered what was synced when it was called. It asks
// Pebble which logs are live only after a check has failed, since Pebble does not answer while a write to its manifest
// waits for space.
func (r *rereader) checkLogs(maxBytes int) (bytes int, done bool, err error) {
	for _, log := range r.b.files.synced.all() {
		for at := r.logs[log.path]; at.read != log.extent; r.logs[log.path] = at {
			if bytes > 0 && bytes >= maxBytes {
				return bytes, false, nil
			} else if at.read == at.goal {
				at.goal = log.extent
			}
			n, failure := r.readLog(log.path, &at, max(maxBytes-bytes, logBlockBytes))
			if bytes += n; failure == nil {
				continue
			}
			// A log that has been flushed meanwhile may have been read while it was being reused.
			if !hasLog(r.b.files.synced.all(), log.path) {
				return bytes, false, nil
			}
			if live, err := r.b.liveLogs(); err != nil || hasLog(live, log.path) {
				return bytes, false, cmp.Or(err, failure)
			}
			r.logs[log.path] = logReading{log.extent, log.extent} // no start will read it
			return bytes, false, nil
		}
	}
	return bytes, true, nil
}

func (r *rereader) readLog(path string, at *logReading, maxBytes int) (int, error) {
	piece := make([]byte, min(int64(maxBytes), at.goal.bytes-at.read.bytes))
	f, err := r.b.options.FS.Open(path)
	if err == nil {
		_, err = f.ReadAt(piece, at.read.bytes)
		_ = f.Close() // nothing was written
	}
	if at.read.add(piece); errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || err == nil && at.read.bytes == at.goal.bytes && at.read != at.goal {
		err = notAsWritten(path)
	}
	return len(piece), err
}

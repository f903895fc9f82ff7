package pebble

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// Option changes a default of the [Driver].
type Option func(*settings)

// WithMemory sets how much an instance may hold in memtables. The default is
// 64 MiB, and the least is 1 MiB. Memory is taken only as it is needed. Go's
// collector may let the heap grow to twice as much.
func WithMemory(bytes int64) Option {
	return func(s *settings) { s.memtableBytes = min(max(bytes, 1<<20), 8<<30) / memtables }
}

// memtables is how many may be full or filling before Apply waits for a flush.
const memtables = 4

// maxCompactions is how many may run at once.
const maxCompactions = 2

// blockBytes is the size of a block, in tables and in value files.
const blockBytes = 16 << 10

type settings struct{ memtableBytes int64 }

var defaultSettings = settings{memtableBytes: 16 << 20}

// engineOptions leaves the comparer and the merger alone, so that any program can open the database.
func (b *instance) engineOptions(s settings) *pebble.Options {
	o := &pebble.Options{
		FS:               b.files,
		ReadOnly:         b.options.ReadOnly,
		ErrorIfNotExists: !b.options.Create,
		// Named, so that a newer Pebble cannot raise it behind an older release's back.
		FormatMajorVersion: pebble.FormatValueSeparation,
		Logger:             logger{b.options.Logger},
		EventListener:      b.listener(),

		// No block fits in the cache. A log is seldom read twice, and a cached block would hide damage from the scrub.
		CacheSize:                   1,
		MemTableSize:                uint64(s.memtableBytes),
		MemTableStopWritesThreshold: memtables,
		// A value file is written past the page cache, so to sync it on the way would only keep its flush waiting.
		BytesPerSync:        math.MaxInt32,
		MaxOpenFiles:        512,
		MaxManifestFileSize: 8 << 20,

		LBaseMaxBytes:              4 * s.memtableBytes,
		L0CompactionThreshold:      2 * compactDepth, // Pebble counts the depth twice
		L0CompactionFileThreshold:  100,
		L0StopWritesThreshold:      math.MaxInt32, // see scheduler
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, maxCompactions },
	}
	for level := range o.Levels {
		o.TargetFileSizes[level] = s.memtableBytes / 2
		o.Levels[level].BlockSize = blockBytes
	}
	// Pebble counts a table's values in its size, and syncs each table and each value file in turn. Writes wait for flushes, so those are not split.
	o.TargetFileSizes[0] = memtables * s.memtableBytes
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.CompactionScheduler = b.scheduler
	o.Experimental.ReadSamplingMultiplier = -1 // reading a log is no reason to rewrite it
	o.Experimental.ValueSeparationPolicy = b.valuePolicy
	o.Experimental.DisableIngestAsFlushable = func() bool { return true } // so that the log holds only batches
	// States stay in tables of their own, so that a start reads no value file.
	o.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(pebble.DefaultComparer.Compare,
		pebble.KeyRange{Start: key(commitPrefix), End: key(entryPrefix)},
		pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency})
	return o
}

func (b *instance) listener() *pebble.EventListener {
	return &pebble.EventListener{
		WALCreated: func(info pebble.WALCreateInfo) {
			if info.Err == nil {
				b.files.synced.note(info.Path, extent{})
			}
		},
		BackgroundError: b.backgroundFailed,
		// By default this ends the process. Whoever was reading gets the error too.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if b.fuse.err() == nil {
				b.options.Logger.Error("pebble found a damaged file", "path", info.Path)
				b.mendTable(info.Path)
			}
		},
		TableCreated:    func(t pebble.TableCreateInfo) { b.files.created(t.Path, t.Reason) },
		BlobFileCreated: func(v pebble.BlobFileCreateInfo) { b.files.created(v.Path, v.Reason) },
		CompactionBegin: func(c pebble.CompactionInfo) { b.sweeper.toBottom.Store(c.Output.Level == bottomLevel) },
		// Some compactions only delete tables, and the scheduler does not hear of those.
		CompactionEnd: func(pebble.CompactionInfo) { signal(b.scheduler.stale) },
	}
}

type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return. No I/O error leads here, because of the fuse, so Pebble has found a bug of its own.
func (l logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

package pebble

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// Option changes a default of the [Driver].
type Option func(*settings)

// WithMemory sets how much an instance may hold in memtables and cached blocks.
// The default is 96 MiB, and the least is 1 MiB. Memory is taken only as it is
// needed. Go's collector may let the heap grow to twice as much.
func WithMemory(bytes int64) Option {
	return func(s *settings) { s.memoryBytes = min(max(bytes, 1<<20), 12<<30) }
}

type settings struct {
	memoryBytes int64
	// slackBytes of dead entries are not worth moving live ones for. 0 means two log files.
	slackBytes int64
}

func (s settings) memtableBytes() int64 { return s.memoryBytes / 6 }

// logBytes is the size at which the log moves on to a new file, and the memtable is flushed.
func (s settings) logBytes() int64 { return 2 * s.memtableBytes() }

var defaultSettings = settings{memoryBytes: 96 << 20}

func (b *instance) engineOptions(s settings) *pebble.Options {
	memtableBytes := s.memtableBytes()
	o := &pebble.Options{
		FS:               b.files,
		ReadOnly:         b.options.ReadOnly,
		ErrorIfNotExists: !b.options.Create,
		// Named, so that a newer Pebble cannot raise it behind an older release's back.
		FormatMajorVersion: pebble.FormatValueSeparation,
		Cleaner:            newLogKeeper(pebble.ArchiveCleaner{}.Clean),
		Merger:             headMerger,
		Logger:             logger{b.options.Logger, b.fuse},
		EventListener:      b.listener(),

		Cache:                       b.cache.Cache,
		MemTableSize:                uint64(memtableBytes),
		MemTableStopWritesThreshold: 4,
		MaxOpenFiles:                512,
		MaxManifestFileSize:         8 << 20,

		BytesPerSync:               math.MaxInt32, // see file.makeWay
		FlushSplitBytes:            4 * memtableBytes,
		LBaseMaxBytes:              memtableBytes / 4, // the tree holds only pointers, a hundredth of the data
		L0CompactionThreshold:      10,                // five sublevels: each time, the level below is written again whole
		L0StopWritesThreshold:      math.MaxInt32,     // see scheduler
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
	}
	for level := range o.Levels {
		o.TargetFileSizes[level] = memtableBytes / 16
		o.Levels[level].BlockSize = 16 << 10
	}
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.CompactionScheduler = b.scheduler
	o.Experimental.FileCacheShards = 2
	o.Experimental.ReadSamplingMultiplier = -1 // reading a log is no reason to rewrite it
	return o
}

func (b *instance) listener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) { b.fuse.blow(classify(err)) },
		// By default this ends the process. Whoever was reading gets the error too.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if b.fuse.err() == nil {
				b.options.Logger.Error("pebble found a damaged file", "path", info.Path)
			}
		},
		FlushBegin:      b.scheduler.flushBegan,
		CompactionBegin: b.scheduler.compactionBegan,
		CompactionEnd:   b.scheduler.compactionEnded,
	}
}

type logger struct {
	log  *slog.Logger
	fuse *fuse
}

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf returns, which Pebble does not expect: it goes on to report success.
// That is safe only because, with the fuse blown, nobody hears the report.
func (l logger) Fatalf(format string, args ...any) {
	l.fuse.blow(fmt.Errorf("pebble gave up: "+format, args...))
}

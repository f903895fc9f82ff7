package pebble

import (
	"github.com/cockroachdb/pebble/v2"
)

// Option changes a default of the [Driver].
type Option func(*settings)

// WithMemory sets how much a backend instance may hold in memtables. The default is 64 MiB, and the least is 1 MiB.
// Memory is taken only as it is needed. Go's collector may let the heap grow to twice as much.
func WithMemory(bytes int64) Option {
	return func(s *settings) { s.memtableBytes = min(max(bytes, 1<<20), 8<<30) / memtables }
}

// memtables is how many memtables may be full or filling before Apply waits for a flush.
const memtables = 4

// maxCompactions is how many compactions may run at once.
const maxCompactions = 2

// blockBytes is the size of a block, in tables and in value files.
const blockBytes = 16 << 10

type settings struct {
	memtableBytes int64
	// spillBytes is the size from which a batch's entries are written once, to a file outside Pebble (spill.go). From
	// this size on, Pebble's writing them twice takes longer than one more sync.
	spillBytes int
}

var defaultSettings = settings{memtableBytes: 16 << 20, spillBytes: 256 << 10}

// engineOptions leaves the comparer and the merger alone, so that any program can open the database.
func (b *instance) engineOptions(s settings) *pebble.Options {
	o := b.engine.Options()
	o.FS, o.ErrorIfNotExists = b.files, !b.options.Create
	b.listen(o.EventListener)
	// The cache is made too small for any block. An entry is seldom read twice, and a cached block would hide damage
	// from the store's background scan.
	o.CacheSize = 1
	o.MemTableSize, o.MemTableStopWritesThreshold = uint64(s.memtableBytes), memtables
	o.MaxOpenFiles, o.MaxManifestFileSize = 512, 8<<20
	o.LBaseMaxBytes, o.L0CompactionFileThreshold = 4*s.memtableBytes, 100
	o.CompactionConcurrencyRange = func() (lower, upper int) { return 1, maxCompactions }
	for level := range o.Levels {
		o.TargetFileSizes[level] = s.memtableBytes / 2
		o.Levels[level].BlockSize = blockBytes
	}
	// Flushes are not split into several tables, because writes wait for them, and Pebble syncs each table and each
	// value file in turn. The target must be this large because Pebble counts a table's values in its size.
	o.TargetFileSizes[0] = memtables * s.memtableBytes
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.ReadSamplingMultiplier = -1 // reading a log is no reason to rewrite it
	o.Experimental.ValueSeparationPolicy = b.valuePolicy
	o.Experimental.DisableIngestAsFlushable = func() bool { return true } // so that the log holds only batches
	// States are stored inline, in tables of their own, so that Open need not read values from any value file.
	o.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(pebble.DefaultComparer.Compare,
		pebble.KeyRange{Start: key(commitPrefix), End: key(entryPrefix)},
		pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency})
	return o
}

func (b *instance) listen(l *pebble.EventListener) {
	l.WALCreated = func(info pebble.WALCreateInfo) {
		if info.Err == nil {
			b.files.synced.note(info.Path, extent{})
		}
	}
	l.BackgroundError = b.backgroundFailed
	l.DataCorruption = func(info pebble.DataCorruptionInfo) { // Whoever was reading gets the error too.
		if b.fuse.Cause() == nil {
			b.options.Logger.Error("pebble found a damaged file", "path", info.Path)
			b.mendTable(info.Path)
		}
	}
	l.CompactionBegin = func(c pebble.CompactionInfo) { b.sweeper.toBottom.Store(c.Output.Level == bottomLevel) }
}

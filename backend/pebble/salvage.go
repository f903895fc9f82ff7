package pebble

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/blobdir"
	"github.com/afloat-raft/afloat/backend/internal/salvage"
	"github.com/afloat-raft/afloat/backend/syncguard"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/pebbledb"
)

// A salvage has three sources. Pebble reads the tables that its manifest names, with an empty table substituted for
// each lost one. The log is parsed here, since Pebble stops at the first damage. If commits are missing, the states are
// also read directly from every intact table, since the manifest may have lost track of some tables.

// loggedRun is a key, and the consecutive entries stored under it, as found in Pebble's write-ahead log.
type loggedRun struct{ key, value []byte }

// salvager collects what can be read of a damaged backend. It locates an entry from the write-ahead log by its
// loggedRun, and an entry in an sstable by nil.
type salvager struct {
	*instance
	view  *tablesOnly
	found salvage.Index[*loggedRun]
	// damaged has the paths of the sstables that fail a checksum, and have no spare copy.
	damaged map[string]bool
	// loose has each group's newest state record in any intact table, whether or not the manifest names that table.
	// looseCommits is the highest commit number in those tables.
	loose        map[backend.GroupID]looseState
	looseCommits uint64
}

type looseState struct {
	sequence pebble.SeqNum
	state    *backend.State // nil if the group was erased
}

func (s settings) salvage(o backend.Options) (backend.Remains, error) {
	o = salvage.Options(o)
	view, err := newTablesOnly(o.FS)
	if err != nil {
		return nil, err
	}
	v := &salvager{instance: newInstance(o, s, readings{}), view: view, damaged: map[string]bool{}, loose: map[backend.GroupID]looseState{}}
	v.files.FS = view
	remains, err := v.collect(s)
	if err != nil {
		_ = v.close()
		return nil, fmt.Errorf("salvage pebble in %s: %w", o.Dir, err)
	}
	return remains, nil
}

func (v *salvager) close() error {
	v.fuse.Blow(errClosed)
	v.engine.Close(v.db)
	return nil
}

func (v *salvager) collect(s settings) (backend.Remains, error) {
	o := v.options
	blobs, err := blobdir.Open(o) // If even the blob folder is missing, the volume is not mounted.
	if err == nil {
		err = syncguard.RefuseOther(o)
	}
	var list []disk.Info
	if err == nil {
		list, err = o.FS.List(v.files.Dir)
	}
	if err == nil {
		err = v.prepareDuplicates(list)
	}
	var commits []commit
	for i := 0; i < len(list) && err == nil; i++ {
		path := filepath.Join(v.files.Dir, list[i].Name)
		if number, _, isLog := wal.ParseLogFilename(list[i].Name); isLog {
			commits, err = v.appendCommits(commits, path, uint32(number))
		} else if strings.HasPrefix(list[i].Name, "MANIFEST-") {
			// A repaired bit of the manifest needs no second checksum. The manifest only says where to look for
			// entries, each of which is then checked.
			_, err = v.mendLog(path, 0, func([]byte) bool { return true })
		} else if table, isDuplicate := tableOf(list[i].Name); isDuplicate {
			err = v.collectLoose(v.files.readDuplicate(o.FS, filepath.Join(v.files.Dir, table)))
		} else if filepath.Ext(path) == ".sst" {
			err = v.inspectTable(path)
		}
	}
	if err != nil {
		return nil, err
	}
	v.standInForManifest(list)
	whole, err := v.collectTables(s)
	if err != nil {
		return nil, err
	}
	v.collectCommits(commits, whole)
	return v.found.Remains(o, blobs, v.read, v.close)
}

func (v *salvager) inspectTable(path string) error {
	content, err := v.readTable(path)
	if errors.Is(err, backend.ErrDamaged) {
		if v.damaged[path] = !v.files.replaced[path]; v.damaged[path] && !losesOnlyBlocksOfKeys(content) {
			v.view.lost[path] = true
		}
		return nil
	} else if err != nil {
		return err
	}
	return v.collectLoose(content)
}

// losesOnlyBlocksOfKeys reports whether Pebble can still use a damaged table. A read then fails only if it needs a damaged block.
func losesOnlyBlocksOfKeys(content []byte) bool {
	table, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return false
	}
	defer table.Close()
	deletions, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions != nil {
		deletions.Close()
	}
	_, indexErr := table.Layout()
	return err == nil && indexErr == nil
}

// collectLoose reads the states and the commit keys from the contents of an intact table. It does nothing if content is
// nil.
func (v *salvager) collectLoose(content []byte) error {
	if content == nil {
		return nil
	}
	table, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, nil, key(entryPrefix), sstable.DebugHandlesBlobContext)
	if err != nil {
		return err
	}
	for kv := it.First(); kv != nil; kv = it.Next() {
		k := kv.K.UserKey
		if len(k) != len(commitKey(0)) {
			continue
		}
		number := binary.BigEndian.Uint64(k[1:])
		if k[0] == commitPrefix {
			v.looseCommits = max(v.looseCommits, number)
		} else if group, found := backend.GroupID(number), (looseState{sequence: kv.SeqNum()}); found.sequence >= v.loose[group].sequence {
			if value, _, err := kv.Value(nil); err == nil {
				found.state = decodeState(k, value)
			}
			v.loose[group] = found
		}
	}
	return it.Close()
}

// openTables opens Pebble on its tables alone. A substitute for a lost table must be in place before Pebble opens, so
// Pebble is opened again if its manifest turns out to name one.
func (v *salvager) openTables(s settings) error {
	for again := true; again; {
		err := v.use(func() (err error) {
			o := v.engineOptions(s)
			o.DisableConsistencyCheck, o.DisableTableStats, o.Experimental.CompactionScheduler = true, true, nil
			v.db, err = pebble.Open(v.files.Dir, o)
			return pebbledb.Classify(err)
		})
		if err != nil {
			return err
		}
		again = false
		for _, level := range v.db.DebugCurrentVersion().Levels { // SSTables fails if one is missing
			for table := range level.All() {
				path := filepath.Join(v.files.Dir, table.TableBacking.DiskFileNum.String()+".sst")
				spoilsStates := v.damaged[path] && table.Smallest().UserKey[0] < entryPrefix // All states are read in one scan, which one damaged block would end.
				if _, err := v.files.Stat(path); (err != nil || spoilsStates) && !v.view.lost[path] {
					v.view.lost[path], again = true, true
				}
				v.view.needed = v.view.needed || v.view.lost[path]
			}
		}
		if again {
			err, v.db = v.db.Close(), nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// collectTables collects the states and entries in the tables, and reports whether the tables hold every commit up to
// v.commits.
func (v *salvager) collectTables(s settings) (whole bool, err error) {
	if err := v.openTables(s); errors.Is(err, backend.ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err = v.use(func() error {
		it, err := v.db.NewIter(nil)
		if err != nil {
			return err
		}
		whole = v.loadCommits(it) == nil && !v.view.needed
		if err := cmp.Or(it.Error(), v.loadStates(it)); err != nil {
			return errors.Join(err, it.Close())
		}
		for _, r := range v.groups.Table {
			v.found.SetState(&r.State)
		}
		if !whole {
			v.found.Gap()
		}
		for group, r := range v.groups.Table {
			if !whole && salvage.IsRecovered(&r.State) { // A lost table may have held the deletion of an earlier incarnation's entries.
				continue
			}
			v.collectKeys(group, max(r.Base.Index, r.Snapshot.Index)+1)
		}
		return it.Close()
	})
	return whole, err
}

// collectKeys adds a group's entries in the tables, from an index on. It stops at a damaged block, and the log then has a hole.
func (v *salvager) collectKeys(group backend.GroupID, first uint64) {
	if it, err := v.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(group, first), UpperBound: endOfEntries(group)}); err == nil {
		for valid := it.First(); valid; valid = it.Next() {
			// A key names only the last of the entries stored under it, so they are assumed to begin as early as they
			// can. If some are in fact missing, reading them fails.
			last := indexOf(it.Key())
			for first = max(first, last-min(last, maxRunEntries)+1); first <= last; first++ {
				v.found.Add(group, first, nil)
			}
		}
		_ = it.Close()
	}
}

// collectCommits replays the logs' commits on top of the tables, and records a gap wherever commits are missing.
func (v *salvager) collectCommits(commits []commit, whole bool) {
	slices.SortFunc(commits, byNumber)
	reached, looseAhead := v.commits, v.looseCommits > v.commits
	if !whole {
		v.found.Gap()
	}
	for _, c := range append(commits, commit{number: math.MaxUint64}) {
		if c.number <= reached {
			continue
		}
		if c.number > reached+1 {
			whole = whole && reached >= v.looseCommits
			v.found.Gap()
		}
		if looseAhead && c.number > v.looseCommits {
			if looseAhead = false; !whole {
				v.collectLooseStates()
			}
		}
		c.replay(&v.found)
		reached = c.number
	}
}

func (v *salvager) collectLooseStates() {
	v.found.Gap()
	for group, found := range v.loose {
		if found.state == nil {
			v.found.Erase(group)
		} else {
			v.found.SetState(found.state)
		}
	}
	v.found.Gap()
}

// read reads consecutive entries from the write-ahead log or the sstables. It is a [salvage.Reader].
func (v *salvager) read(group backend.GroupID, first uint64, values []*loggedRun, maxBytes int) (entries []backend.Entry, err error) {
	reader := v.newSpillReader()
	defer reader.close()
	if run := values[0]; run != nil {
		if entries, err = reader.appendRun(nil, run.key, run.value, group); err != nil {
			return nil, err
		}
		n := 1
		for n < len(values) && values[n] == run {
			n++
		}
		entries, _ = upTo(entries[first-entries[0].Index:][:n], maxBytes)
		return entries, nil
	}
	last := first
	for n := 1; n < min(len(values), maxBytes) && values[n] == nil; n++ {
		last++
	}
	err = v.use(func() error {
		it, err := v.db.NewIter(runsOf(group, first, last))
		if err != nil {
			return err
		}
		entries, err = reader.readEntries(it, group, first, last, maxBytes)
		return cmp.Or(pebbledb.Classify(it.Close()), err)
	})
	return entries, err
}

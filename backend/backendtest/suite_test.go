package backendtest

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/blobdir"
	"github.com/afloat-raft/afloat/disk"
)

// toy is a backend that keeps its logs in the model and rewrites one file at
// each sync. It can be given one bug, to show that the suite would notice.
type toy struct {
	*Memory
	blobs   *blobdir.Dir
	options backend.Options
	bug     string
	failure error
}

type toyFile struct {
	Instance uint64
	Batch    backend.Batch
}

func toyDriver(bug string) backend.Driver {
	return backend.Driver{Name: "toy", Open: func(o backend.Options) (_ backend.Backend, err error) {
		b := &toy{Memory: NewMemory(), options: o, bug: bug}
		if list, _ := o.FS.List(o.Dir); o.Create && len(list) > 0 {
			return nil, fs.ErrExist
		}
		if !o.Create {
			err = b.load()
		}
		if err == nil {
			b.blobs, err = blobdir.Open(o)
		}
		if err == nil && (o.Create || !o.ReadOnly && bug != "does not sync what it recovers" || bug == "writes when read-only") {
			err = b.save()
		}
		if err != nil {
			return nil, err
		}
		return b, nil
	}}
}

func (b *toy) load() error {
	data, err := disk.ReadFile(b.options.FS, filepath.Join(b.options.Dir, "all"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var file toyFile
	if len(data) < 2 {
		return backend.ErrDamaged
	}
	// As in a page of a B-tree, the counts come first, and no checksum covers them.
	groups, entries := int(data[0]), int(data[1])
	data = data[2:]
	if len(data) < 4 || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]) && b.bug != "has no checksum" ||
		gob.NewDecoder(bytes.NewReader(data[4:])).Decode(&file) != nil ||
		file.Instance != b.options.Instance && b.bug != "opens any instance" {
		return backend.ErrDamaged
	}
	updates := file.Batch.Updates
	if b.bug == "trusts its count of groups" {
		file.Batch.Updates = updates[:min(groups, len(updates))]
	} else if b.bug == "trusts its count of entries" && len(updates) > 0 && len(updates[0].Entries) < 256 {
		updates[0].Entries = updates[0].Entries[:min(entries, len(updates[0].Entries))]
	}
	return b.Memory.Apply(file.Batch)
}

func (b *toy) save() error {
	file := toyFile{b.options.Instance, backend.Batch{Sequence: b.Sequence()}}
	for group, l := range b.Clone().logs {
		file.Batch.Updates = append(file.Batch.Updates, backend.Update{Group: group, State: &l.state, Entries: l.entries})
	}
	data := bytes.NewBuffer(make([]byte, 4))
	if err := gob.NewEncoder(data).Encode(file); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(data.Bytes(), crc32.ChecksumIEEE(data.Bytes()[4:]))
	counts := []byte{byte(len(file.Batch.Updates)), 0}
	if len(file.Batch.Updates) > 0 {
		counts[1] = byte(len(file.Batch.Updates[0].Entries))
	}
	fsys := b.options.FS
	if b.bug == "does not sync its folder" && !b.options.Create {
		fsys = lazyFolders{fsys}
	}
	return disk.ReplaceFile(fsys, filepath.Join(b.options.Dir, "all"), append(counts, data.Bytes()...))
}

type lazyFolders struct{ disk.FS }

func (lazyFolders) SyncDir(string) error { return nil }

func (b *toy) Apply(batch backend.Batch) error {
	if b.options.ReadOnly || b.failure != nil {
		return errors.Join(b.failure, fs.ErrPermission)
	}
	if b.bug == "forgets votes" {
		batch.Updates = slices.Clone(batch.Updates)
		for i, u := range batch.Updates {
			if u.State != nil {
				state := *u.State
				state.Vote, batch.Updates[i].State = 0, &state
			}
		}
	}
	return b.Memory.Apply(batch)
}

func (b *toy) Sync() error {
	if b.failure == nil || b.bug == "goes on after a failure" {
		b.failure = b.save()
	}
	if b.bug == "hides failures" {
		b.failure = nil
	}
	return b.failure
}

func (b *toy) Entries(group backend.GroupID, first, last uint64, maxBytes int) ([]backend.Entry, error) {
	if b.bug == "reads an entry too many" {
		maxBytes++
	}
	return b.Memory.Entries(group, first, last, maxBytes)
}

func (b *toy) AppendChunk(id backend.BlobID, n int, c []byte) error {
	return b.blobs.AppendChunk(id, n, c)
}
func (b *toy) Chunk(id backend.BlobID, n int) ([]byte, error) { return b.blobs.Chunk(id, n) }
func (b *toy) Blobs() ([]backend.Blob, error)                 { return b.blobs.Blobs() }
func (b *toy) DeleteBlob(id backend.BlobID) error             { return b.blobs.DeleteBlob(id) }

func TestTheSuiteCatchesPlantedBugs(t *testing.T) {
	for bug, name := range map[string]string{
		"forgets votes":                  "HistoriesGiveTheModelsCanonicalBytes",
		"reads an entry too many":        "ReadsStayWithinBoundsAndLimits",
		"opens any instance":             "OnlyItsOwnInstanceOpens",
		"writes when read-only":          "ReadOnlyChangesNoByte",
		"has no checksum":                "FlippedBitsNeverGiveAWrongAnswer",
		"does not sync its folder":       "ACrashAtAnyStepKeepsAWholeSyncedPrefix",
		"does not sync what it recovers": "AFailedSyncIsNeverAcknowledged",
		"hides failures":                 "AFullDiskLosesNothing",
		"goes on after a failure":        "AFailedWriteStopsItForGood",
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			rule := rules[slices.IndexFunc(rules, func(r rule) bool { return r.name == name })]
			if err := (Suite{Driver: toyDriver("")}).try(t, rule); err != nil {
				t.Fatalf("without the bug: %v", err)
			}
			err := Suite{Driver: toyDriver(bug), Thorough: true}.try(t, rule)
			if err == nil {
				t.Fatalf("%s passed", name)
			}
			t.Logf("%.150v", err)
		})
	}
}

// An author who runs the suite as it comes must hear of these, and not only one who asks for it to be thorough.
func TestTheQuickSuiteCatchesALostVoteOrEntry(t *testing.T) {
	everyByte := rule{check: checkEveryByte, seeds: 2}
	if err := (Suite{Driver: toyDriver("")}).try(t, everyByte); err != nil {
		t.Fatalf("without a bug: %v", err)
	}
	for _, bug := range []string{"trusts its count of groups", "trusts its count of entries"} {
		if (Suite{Driver: toyDriver(bug)}).try(t, everyByte) == nil {
			t.Errorf("a backend that %s passed", bug)
		}
	}
}

package flat

import (
	"encoding/hex"
	"errors"
	"os"
	"path"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// sample is a tiny instance that uses every part of the format.
func sample(tb testing.TB) *rig {
	r := newRig(tb, 1, 256)
	entry := func(index uint64, data string) backend.Entry {
		return backend.Entry{Index: index, Term: 2, Level: backend.FirstLevel, Data: []byte(data)}
	}
	step := func(updates ...backend.Update) {
		r.commit(updates...)
		r.settle()
	}
	step(backend.Update{Group: 3, State: &backend.State{Group: 3, Kind: "kv", Term: 2, Vote: 1},
		Entries: []backend.Entry{entry(1, "idle"), entry(2, "cut")}})
	step(backend.Update{Group: 3, Cut: 2, Entries: []backend.Entry{entry(2, "pinned")}})
	step(backend.Update{Group: 1, State: &backend.State{Group: 1}, Entries: []backend.Entry{entry(1, string(make([]byte, 2000)))}})
	step(backend.Update{Group: 1, Erase: true})
	step(backend.Update{Group: 3, Entries: []backend.Entry{entry(3, "last")}})
	r.must(r.AppendChunk(backend.BlobID{Group: 3, Number: 9}, 0, []byte("snapshot")))
	return r
}

func TestTheBytesOnDiskAreFrozen(t *testing.T) {
	r := sample(t)
	got := ""
	for _, f := range append(r.files(""), disk.Info{Name: testDir + "/blobs/3-9-1.blob"}) {
		b, err := disk.ReadFile(r.sim, f.Name)
		r.must(err)
		got += path.Base(f.Name) + "\n" + hex.Dump(b)
	}
	want, err := os.ReadFile("testdata/sample.hex")
	if err != nil || got != string(want) {
		t.Errorf("testdata/sample.hex (%v) is not:\n%s", err, got)
	}
}

// FuzzFiles overwrites part of a file. With forge set, the bytes become a frame
// with good checksums, so that they reach the decoders behind those.
func FuzzFiles(f *testing.F) {
	r := sample(f)
	files := r.files("")
	for i, file := range files {
		b, _ := disk.ReadFile(r.sim, file.Name)
		f.Add(uint8(i), uint16(0), b[len(b)/2:], false, uint8(0))
		walk := frames{saltOfFile(file.Name), 0, b}
		if file.Name == r.path(indexName) {
			walk.offset, walk.rest = uint32(preambleBytes), b[preambleBytes:]
		}
		for {
			offset := walk.offset
			frame, _ := walk.next()
			if len(frame.body) == 0 {
				break
			}
			f.Add(uint8(i), uint16(offset), frame.body, true, uint8(frame.next))
		}
	}
	f.Fuzz(func(t *testing.T, i uint8, offset uint16, b []byte, forge bool, next uint8) {
		sim, name := r.sim.Clone(), files[int(i)%len(files)].Name
		if forge {
			b = append(make([]byte, headerBytes), b...)
			saltOfFile(name).putHeader(b, uint32(offset), uint32(offset), uint32(next))
		}
		file, _ := sim.Edit(name)
		file.WriteAt(b, int64(offset))
		opened, err := r.driver.Open(r.optionsOn(sim))
		if err != nil {
			return
		}
		if _, err := contents(opened); err != nil && !errors.Is(err, backend.ErrDamaged) {
			t.Error(err)
		}
		opened.Apply(backend.Batch{})
		for more := true; more; {
			more, _ = opened.Reclaim()
		}
	})
}

func saltOfFile(name string) salt {
	id, _, _ := parseSegmentName(path.Base(name))
	return saltOf(7, id)
}

package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/store/record"
	"github.com/afloat-raft/afloat/internal/testenv"
)

func TestOneBitThatTurnsInSTOREWhileAHostIsDownDoesNotCostItsReplicas(t *testing.T) {
	r := started(t)
	r.stopCleanly()
	r.must(r.disk.FlipBit("/data/STORE", 12))
	r.open()
	r.check()
}

// startAfterRot turns a bit of one recent entry while the host is down.
func startAfterRot(t *testing.T, stop func(*rig)) {
	for _, name := range []string{"flat", "pebble"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, name)
			r.open()
			u := r.create(1, 3, 64)
			r.write(u)
			r.churnOthers()
			authority := r.current().Authority
			stop(r)
			r.rot(authority, u.Entries[1].Data)
			r.open()
			r.check()
			r.wantStanding(backend.Proven)
		})
	}
}

func TestOneBitThatTurnsInTheLogAfterAKillDoesNotCostEveryReplica(t *testing.T) {
	startAfterRot(t, func(r *rig) { r.crash(false) })
}

func TestOneBitThatTurnsInTheLogAfterACleanStopDoesNotCostEveryReplica(t *testing.T) {
	startAfterRot(t, (*rig).stopCleanly)
}

func TestAnyBitOfSTOREIsMended(t *testing.T) {
	r := started(t)
	r.migrate("twin")
	sound := r.current().Encode()
	sum := sha256.Sum256(sound)
	for bit := range 8 * len(sound) {
		b := bytes.Clone(sound)
		b[bit/8] ^= 1 << (bit % 8)
		if mended, ok := record.Mend(b, sum[:]); !ok || !bytes.Equal(mended.Encode(), sound) {
			t.Fatalf("bit %d was not mended", bit)
		}
	}
}

// withVotesInItsLog returns a killed store whose log has votes, cuts and entries of one size, and the path and length of that log.
func withVotesInItsLog(t *testing.T, name string, entryBytes int) (r *rig, path string, length int) {
	r = newRig(t, 1, name)
	r.open()
	r.stopCleanly() // Pebble's first log is in an older form, which the tests above have
	r.open()
	r.write(r.create(1, 2, entryBytes), r.create(2, 1, entryBytes))
	r.write(r.replace(1, 2, 1, entryBytes))
	r.write(r.replace(2, 2, 0, 0))
	path = r.newestFile(filepath.Join(r.current().Authority.Dir("/data"), map[string]string{"flat": "*.log", "pebble": "db/*.log"}[name]))
	r.crash(false)
	return r, path, len(strings.TrimRight(files(t, r.disk, "/data")[path], "\x00"))
}

// After the first start the power fails, so the second finds only what the first has made durable.
func TestABitAnywhereInTheLogCostsNoVoteAndNoShortEntry(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, path, length := withVotesInItsLog(t, name, 20)
			killed, mark := r.copyOf(), r.runtime
			for at := range testenv.Sample(length) {
				r.use(killed.Clone())
				r.runtime = mark.Clone()
				r.options.RuntimeFS = r.runtime
				r.must(r.disk.FlipBit(path, int64(at)))
				for range 2 {
					r.open()
					r.check()
					r.crash(true)
				}
			}
		})
	}
}

// Bolt has no second checksum of what an entry held, so it leaves that one for its replica to replace.
func TestABitInAnEntryCostsAtMostThatEntry(t *testing.T) {
	for name, want := range map[string]error{"flat": nil, "pebble": nil, "bolt": backend.ErrDamaged} {
		for _, size := range []int{100, 100 << 10} {
			r := newRig(t, 1, name)
			r.options.FS, r.options.Dir = nil, t.TempDir()
			if name == "pebble" { // with the rig's small memtables, a flush may take the entry out of the log
				r.options.Drivers[0] = pebble.Driver()
			}
			r.open()
			u := r.create(1, 3, size)
			r.write(u)
			r.write(r.replace(1, 4, 0, 0))
			dir := r.current().Authority.Dir(r.options.Dir)
			r.stopCleanly()
			for path, content := range files(t, disk.OS(), dir) {
				if some := u.Entries[1].Data[50:70]; strings.Contains(content, string(some)) {
					r.must(os.WriteFile(path, bytes.ReplaceAll([]byte(content), some, append([]byte{some[0] ^ 4}, some[1:]...)), 0o600))
				}
			}
			for range 2 {
				r.open()
				r.wantStanding(backend.Proven)
				r.must(compareRecords([]backend.Replica{r.replica(1)}, r.Replicas()))
				for i, want := range []error{nil, want, nil} {
					got, err := r.Entries(1, uint64(i+1), uint64(i+1), 1)
					if !errors.Is(err, want) || err == nil && !bytes.Equal(got[0].Data, u.Entries[i].Data) {
						t.Fatalf("%s, entry %d of %d bytes: got %v or other bytes, want %v", name, i+1, size, err, want)
					}
				}
				r.stopCleanly()
			}
		}
	}
}

// Together with one more bit, this pattern leaves any CRC-32C as it was. So the damage looks exactly like that one bit.
var likeOneBit = []byte{0xf0, 0x76, 0xec, 0x05, 0x01}

// wantNoMending puts likeOneBit at each place of a file in turn. The store must then be refused, be salvaged, or be just as it was.
func (c *chronicle) wantNoMending(path string) {
	c.t.Helper()
	sound, runtime, noticed := c.copyOf(), c.runtime, 0
	content := []byte(strings.TrimRight(files(c.t, sound, "/data")[path], "\x00"))
	for at := range len(content) - len(likeOneBit) {
		c.use(sound.Clone())
		c.runtime = runtime.Clone()
		c.options.RuntimeFS = c.runtime
		f, err := c.disk.Edit(path)
		c.must(err)
		wrong := make([]byte, len(likeOneBit))
		subtle.XORBytes(wrong, content[at:], likeOneBit)
		_, err = f.WriteAt(wrong, int64(at))
		c.must(errors.Join(err, f.Sync(), f.Close()))
		before := c.current().ID
		s, err := Open(c.options)
		if err != nil {
			c.wantErr(err, backend.ErrDamaged)
			noticed++
			continue
		}
		if s.current().ID != before { // It has been salvaged, or the mark has shown that a tail which seemed torn is lost.
			noticed++
			c.judge(fmt.Sprint("byte ", at), s.authority)
			if slices.ContainsFunc(s.Replicas(), func(r backend.Replica) bool { return r.Standing != backend.Stale }) {
				c.t.Fatalf("byte %d: a salvaged replica counts", at)
			}
		} else if path == "/data/STORE" || !bytes.Equal(export(c.t, s.authority), export(c.t, c.model)) {
			c.t.Fatalf("byte %d of %s: the damage has passed for one bit", at, path)
		}
		c.must(s.Close())
	}
	if noticed < len(content)/2 {
		c.t.Fatalf("only %d of %d places in %s mattered", noticed, len(content), path)
	}
}

func TestWorseDamageDoesNotPassForOneBit(t *testing.T) {
	for _, place := range [][2]string{{"flat", "*.log"}, {"flat", "index"}, {"flat", ""}, {"pebble", "db/*.log"}, {"pebble", "db/MANIFEST-*"}} {
		t.Run(place[0]+" "+cmp.Or(place[1], "STORE"), func(t *testing.T) {
			t.Parallel()
			c := newChronicle(t, 1, drivers(place[0])[0])
			for _, g := range []backend.GroupID{1, 2} {
				c.step(g)
			}
			if place[1] == "index" || strings.Contains(place[1], "MANIFEST") {
				c.scrubFully()
			}
			c.stopCleanly()
			path := "/data/STORE"
			if place[1] != "" {
				path = c.newestFile(filepath.Join(c.current().Authority.Dir("/data"), place[1]))
			}
			c.wantNoMending(path)
		})
	}
}

func TestOneBitThatTurnsInAnIndexWhileAHostIsDownDoesNotCostEveryReplica(t *testing.T) {
	for name, pattern := range map[string]string{"flat": "index", "pebble": "db/MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			r := started(t, name)
			r.scrubFully()
			r.stopCleanly()
			r.must(r.disk.FlipBit(r.newestFile(r.current().Authority.Dir("/data")+"/"+pattern), 50))
			r.open()
		})
	}
}

// withAnIndex returns a stopped store whose start needs flat's index or Pebble's manifest, and the path of that.
func withAnIndex(t *testing.T, name string) (r *rig, path string) {
	r = newRig(t, 1, name)
	r.open()
	r.write(r.create(1, 2, 20), r.create(2, 1, 20))
	r.write(r.replace(1, 2, 1, 20))
	r.scrubFully()
	r.stopCleanly()
	return r, r.newestFile(filepath.Join(r.current().Authority.Dir("/data"), map[string]string{"flat": "index", "pebble": "db/MANIFEST-*"}[name]))
}

func TestABitAnywhereInFlatsIndexCostsNothing(t *testing.T) {
	r, path := withAnIndex(t, "flat")
	stopped, mark := r.copyOf(), r.runtime
	for at := range len(files(t, r.disk, "/data")[path]) {
		r.use(stopped.Clone())
		r.runtime = mark.Clone()
		r.options.RuntimeFS = r.runtime
		r.must(r.disk.FlipBit(path, int64(at)))
		for range 2 {
			r.open()
			r.check()
			r.crash(true)
		}
	}
}

// The manifest has no second checksum, so the bit costs the replicas their standing.
func TestABitAnywhereInPebblesManifestCostsNoEntry(t *testing.T) {
	t.Parallel()
	c := newChronicle(t, 1, drivers("pebble")[0])
	for _, g := range []backend.GroupID{1, 2, 1} {
		c.step(g)
	}
	c.scrubFully()
	c.stopCleanly()
	path := c.newestFile(filepath.Join(c.current().Authority.Dir("/data"), "db/MANIFEST-*"))
	stopped, runtime := c.copyOf(), c.runtime
	for at := range int64(len(files(t, stopped, "/data")[path])) {
		if whole, _ := c.startAfter(stopped, runtime, "a bit", func(d *disk.Sim) error { return d.FlipBit(path, at) }); len(whole) != 2 {
			t.Fatalf("byte %d: only %v are whole", at, whole)
		}
	}
}

// An earlier build would refuse such a store, and its disk may be failing. A backup of it is sound, though.
func TestAVerificationReportsABitThatAStartWillPutRight(t *testing.T) {
	for _, name := range []string{"flat", "pebble"} {
		for _, inSTORE := range []bool{false, true} {
			r, path := withAnIndex(t, name)
			if inSTORE {
				path = "/data/STORE"
			} else if name == "pebble" { // A bit of its manifest is not put right.
				path = filepath.Join(r.current().Authority.Dir("/data"), "INSTANCE")
			}
			r.must(r.disk.FlipBit(path, 26))
			before := files(t, r.disk, "/data")
			_, err := VerifyOffline(r.options)
			r.wantErr(err, backend.ErrDamaged)
			if r.must(Export(r.options, io.Discard)); !maps.Equal(before, files(t, r.disk, "/data")) {
				t.Fatal("a tool that only reads has changed a file")
			}
			r.open()
			r.stopCleanly()
			_, err = VerifyOffline(r.options)
			r.must(err)
		}
	}
}

func TestOneBitThatTurnsInATableOfStatesWhileAHostIsDownDoesNotCostEveryReplica(t *testing.T) {
	r := started(t, "pebble")
	r.scrubFully()
	r.stopCleanly()
	damaged := 0
	for path, content := range files(t, r.disk, "/data") {
		if strings.HasSuffix(path, ".sst") && content != "" { // The stop may cut off a compaction, whose table is then empty.
			r.must(r.disk.FlipBit(path, 50))
			damaged++
		}
	}
	if damaged == 0 {
		t.Fatal("there was no table to damage")
	}
	r.open()
	r.check()
	r.wantStanding(backend.Proven)
}

func TestOneBitThatTurnsInPebblesINSTANCEWhileAHostIsDownDoesNotCostEveryReplica(t *testing.T) {
	r := started(t, "pebble")
	path := filepath.Join(r.current().Authority.Dir("/data"), "INSTANCE")
	sound := files(t, r.disk, "/data")[path]
	for at := range len(sound) {
		r.stopCleanly()
		r.must(r.disk.FlipBit(path, int64(at)))
		if r.open(); files(t, r.disk, "/data")[path] != sound {
			t.Fatalf("byte %d is still wrong", at)
		}
	}
	r.check()
}

func TestAnyByteOfSTOREIsMendedButOnlyToWhatItsSumConfirms(t *testing.T) {
	sound := started(t).current().Encode()
	sum, otherSum := sha256.Sum256(sound), sha256.Sum256(nil)
	for at := range sound {
		b := bytes.Clone(sound)
		b[at] ^= byte(1 + 37*at%255)
		if _, ok := record.Mend(b, otherSum[:]); ok {
			t.Fatalf("byte %d was mended without its sum", at)
		}
		if mended, ok := record.Mend(b, sum[:]); !ok || !bytes.Equal(mended.Encode(), sound) {
			t.Fatalf("byte %d was not mended", at)
		}
	}
}

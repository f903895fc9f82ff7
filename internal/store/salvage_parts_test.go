package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
)

// The sector lies in the middle of group 1's entry.
func TestASalvageKeepsAShortEntryInFrontOfADamagedOne(t *testing.T) {
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		for _, order := range []string{"in front", "behind", "in another batch"} {
			c := newChronicle(t, 1, driver)
			c.write(c.create(1, 0, 0), c.create(2, 0, 0))
			large := backend.Update{Group: 1, Entries: c.entries(0, 0, 1, 4096)}
			short := backend.Update{Group: 2, Entries: c.entries(0, 0, 1, 100)}
			switch order {
			case "in front":
				c.write(short, large)
			case "behind":
				c.write(large, short)
			default:
				c.write(short)
				c.write(large)
			}
			c.write(backend.Update{Group: 2, Entries: c.entries(1, 0, 1, 100)})
			c.crash(false)
			c.garbleAround(large.Entries[0].Data[2000:])
			said := Export(c.options, io.Discard)
			c.open()
			kept, err := c.authority.Replica(2)
			if c.must(err); kept.Last != 2 {
				t.Errorf("%s, %s: group 2 keeps %d of 2 entries, and had no byte in the damaged sector. The export said: %s", driver.Name, order, kept.Last, said)
			}
		}
	}
}

// Each sector of a batch is lost in turn, with the headers of the batch and of Pebble's blocks, and the sync behind it.
// A third of its updates create a group, and have no entry.
func TestALostSectorCostsOnlyTheUpdatesThatItOverlaps(t *testing.T) {
	const groups, marginBytes = 30, 64
	for _, driver := range []backend.Driver{flat.Driver(), pebble.Driver()} {
		for _, isLast := range []bool{false, true} {
			t.Run(fmt.Sprint(driver.Name, "/last=", isLast), func(t *testing.T) {
				t.Parallel()
				c := newChronicle(t, 1, driver)
				var batch []backend.Update
				var contents [][]byte
				for g := backend.GroupID(1); g <= groups; g++ {
					u := c.create(g, 0, 0)
					content := backend.AppendState(nil, u.State)
					if g%3 != 0 {
						c.write(u)
						size := 20 + c.rng.IntN(200)
						if g%10 == 4 {
							size = 10 << 10
						}
						u = backend.Update{Group: g, Entries: c.entries(0, 0, 1, size)}
						content = u.Entries[0].Data
					}
					batch, contents = append(batch, u), append(contents, content)
				}
				if c.write(batch...); !isLast {
					c.write(c.create(groups+1, 0, 0))
				}
				path := c.fileOf(c.current().Authority, ".log")
				c.crash(false)
				log, err := disk.ReadFile(c.disk, path)
				c.must(err)
				var starts, ends []int
				for _, content := range contents {
					start := bytes.Index(log, content[:min(len(content), 64)])
					if start < 0 {
						t.Fatal("an update is not in the log")
					}
					starts, ends = append(starts, start-marginBytes), append(ends, start+len(content)+marginBytes)
				}
				// The first of these sectors may hold the last creation before the batch.
				for at := starts[0] &^ 511; at < ends[groups-1]; at += 512 {
					harmed := c.disk.Clone()
					c.must(garbleSector(harmed, path, int64(at)))
					p := c.current().Authority
					remains, err := driver.Salvage(backend.Options{Dir: p.Dir("/data"), Instance: p.Instance, FS: harmed})
					c.must(err)
					kept, err := remains.Replicas()
					c.must(err)
					for i, u := range batch {
						want := c.replica(u.Group)
						created := bytes.Index(log, backend.AppendState(nil, &want.State))
						if starts[i] < at+512 && at < ends[i] || created < at+512 && at < created+3*marginBytes {
							continue
						}
						if !slices.ContainsFunc(kept, func(r backend.Replica) bool { return r.Group == u.Group && r.Last == want.Last }) {
							t.Fatalf("the sector at byte %d has cost group %d its update at byte %d", at, u.Group, starts[i]+marginBytes)
						}
						if want.Last > 0 {
							if got, err := remains.Entries(u.Group, 1, 1, 1); err != nil || !bytes.Equal(got[0].Data, contents[i]) {
								t.Fatalf("after the sector at byte %d, the entry of group %d is wrong: %v", at, u.Group, err)
							}
						}
					}
					c.must(remains.Close())
				}
			})
		}
	}
}

func TestASalvageDoesNotCallAnErasedGroupLeftOut(t *testing.T) {
	c := newChronicle(t, 1, flat.Driver())
	c.write(c.create(1, 0, 0), c.create(2, 0, 0))
	c.write(backend.Update{Group: 2, Erase: true})
	large := c.entries(0, 0, 1, 4096)
	c.write(backend.Update{Group: 1, Entries: large})
	c.crash(false)
	c.garbleAround(large[0].Data[2000:])
	if said := Export(c.options, io.Discard); !errors.Is(said, ErrPartialBackup) || strings.Contains(said.Error(), "group 2") {
		t.Fatalf("the export said: %v", said)
	}
}

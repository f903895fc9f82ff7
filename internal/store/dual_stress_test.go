package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// roughWrites submits several writes at once, which may change one group several times, and waits for them.
func (r *rig) roughWrites(begun *[]*SnapshotWriter) {
	var writers []*SnapshotWriter
	var writes []Write
	var done sync.WaitGroup
	for range 1 + r.rng.IntN(4) {
		var updates []backend.Update
		for range 1 + r.rng.IntN(4) {
			g := backend.GroupID(1 + r.rng.IntN(r.groups))
			u := r.randomUpdate(g, func(h *backend.Snapshot) bool {
				w, err := r.CreateSnapshot(g)
				if err != nil {
					return false
				}
				for i, old := range *begun { // perhaps it began long ago
					if old.id.Group == g {
						(*begun)[i], w = w, old
						break
					}
				}
				writers = append(writers, w)
				data := r.bytes([]int{0, 1, 3000, 3000, 3000, 3000, 3000, backend.ChunkBytes + 1}[r.rng.IntN(8)])
				_, err = w.Write(data)
				if err = errors.Join(err, w.Finish(h)); errors.Is(err, ErrBusy) {
					return false
				}
				r.must(err)
				for n := range h.Chunks() {
					r.must(r.model.AppendChunk(w.id, n, data[n*backend.ChunkBytes:min(len(data), (n+1)*backend.ChunkBytes)]))
				}
				return true
			})
			r.must(r.model.Apply(backend.Batch{Updates: []backend.Update{u}}))
			updates = append(updates, u)
		}
		done.Add(1)
		writes = append(writes, Write{Updates: updates, Done: func(err error) {
			if err != nil {
				r.t.Error(err)
			}
			done.Done()
		}})
	}
	for _, w := range writes {
		r.Submit(w)
	}
	done.Wait()
	for _, w := range writers {
		w.Release()
	}
}

func TestSlowDisksRoughWritesAndAnOperatorLoseNothingAndLeakNothing(t *testing.T) {
	testenv.NeedsRealClock(t) // each seed is 20 s of races with slow disks
	from, _ := strconv.Atoi(os.Getenv("AFLOAT_SEED"))
	for seed := uint64(from); seed < uint64(from)+15; seed++ { // the last three have upgraded stores
		other, shares, into := []string{"pebble", "twin", "bolt"}[seed%3], seed/3%2 == 0, []string{"", "/second"}[seed/6%2]
		t.Run(fmt.Sprint(seed, other, shares, into != ""), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed, "flat", other).shareBlobs(shares)
			r.options.Now, r.options.Rand, r.options.ScrubInterval = nil, nil, time.Second
			if seed%15 >= 12 {
				r.withFlag()
			}
			r.must(r.disk.MkdirAll("/second"))
			onFiles := other == "bolt"
			if onFiles {
				r.options.Dir, r.options.FS = t.TempDir(), nil
				if into != "" {
					into = t.TempDir()
				}
				defer func() { _ = r.Close() }()
			}
			r.open()
			takeUps, switches, detaches := 0, uint64(0), uint64(0)
			for life := range 4 {
				r.disk.SetFault(func(op disk.Op) error {
					switch n := rand.IntN(4000); {
					case !strings.Contains(op.Path, "-"):
					case n == 0:
						time.Sleep(300 * time.Millisecond)
					case n < 10:
						time.Sleep(35 * time.Millisecond)
					case n < 150:
						time.Sleep(time.Millisecond)
					}
					return nil
				})
				r.Run()
				s, rng := r.Store, rand.New(rand.NewPCG(seed, uint64(life)))
				move := func() error {
					if s.Status().Authority == "flat" {
						return s.Migrate(other, into)
					}
					return s.Migrate("flat", "")
				}
				commands := []func() error{move, move, move, move, move, move, move, move, s.Pause, s.Resume, s.Resume, s.Abort, s.DropMirror, s.Verify}
				var stopped atomic.Bool
				var operator sync.WaitGroup
				operator.Go(func() {
					for !stopped.Load() {
						_ = commands[rng.IntN(len(commands))]()
						time.Sleep(time.Duration(rng.Int64N(int64(8 * time.Millisecond << rng.IntN(8)))))
						if status := s.Status(); status.Err != nil || status.DamageFound > 0 {
							t.Errorf("%+v", status)
							return
						}
					}
				})
				stop := sync.OnceFunc(func() { stopped.Store(true); operator.Wait() })
				defer stop()
				var begun []*SnapshotWriter
				for g := range backend.GroupID(3) {
					if w, err := r.CreateSnapshot(g + 1); err == nil {
						begun = append(begun, w)
					}
				}
				for until := time.Now().Add(5 * time.Second); time.Now().Before(until) && !t.Failed(); {
					r.roughWrites(&begun)
					before := r.Status()
					if r.rng.IntN(12) > 0 || before.Mirror != "flat" || onFiles {
						continue
					}
					runtime, saved := r.runtime.Clone(), export(t, r.model)
					w := wreck{r.disk.Clone(), runtime, "", saved, saved}
					now := r.Status()
					err := r.after(w).takeUpAlone("a write", takeUps)
					if takeUps++; err != nil && before.MirrorAttached && now.MirrorAttached && now.Switches == before.Switches {
						t.Fatalf("an attached mirror was refused: %v\n%+v", err, before)
					}
				}
				stop()
				for _, w := range begun {
					w.Release()
				}
				r.disk.SetFault(nil)
				if t.Failed() {
					return
				}
				_ = r.Resume()
				r.workUntil("rest, with no snapshot left over", func() bool {
					status := r.Status()
					r.Store.mu.Lock()
					both := []*instance{r.authority, r.follower}
					r.Store.mu.Unlock()
					for _, i := range both {
						if i == nil {
							continue
						}
						blobs, _ := i.Blobs()
						for _, b := range blobs {
							if !r.HasSaved(b.Group, b.Number) {
								return false
							}
						}
					}
					return status.Stage == Idle || status.Stage == Following && status.MirrorAttached
				})
				switches, detaches = switches+r.Status().Switches, detaches+r.Status().MirrorDetaches
				if life%3 == 0 || onFiles {
					r.stopCleanly()
				} else {
					r.crash(life%3 == 1)
				}
				r.open()
				if !bytes.Equal(export(t, r.authority), export(t, r.model)) {
					t.Fatal("the store differs from what it acknowledged")
				}
			}
			t.Logf("%d take-ups, %d switches, %d detaches", takeUps, switches, detaches)
		})
	}
}

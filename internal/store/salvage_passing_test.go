package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/backend/pebble"
	"github.com/afloat-raft/afloat/disk"
)

// onSoundStores gives a test a killed store of each backend that can be salvaged. Each call of startWith starts a copy of that store
// while its backend's files meet a fault, and demands that a later start without the fault finds the store as it was.
func onSoundStores(t *testing.T, test func(startWith func(name string, fault func(disk.Op) error))) {
	for _, driver := range []backend.Driver{flat.Driver(flat.SegmentBytes(4 << 10)), pebble.Driver()} {
		t.Run(driver.Name, func(t *testing.T) {
			t.Parallel()
			c := newChronicle(t, 1, driver)
			for n := range 60 {
				c.step(backend.GroupID(1 + n%3))
				if flusher, ok := c.authority.Backend.(backend.Flusher); ok && n%25 == 20 {
					c.must(flusher.Flush())
				}
			}
			before := c.current().Authority
			c.crash(false)
			sound, runtime := c.copyOf(), c.runtime
			test(func(name string, fault func(disk.Op) error) {
				c.use(sound.Clone())
				c.runtime = runtime.Clone()
				c.options.RuntimeFS = c.runtime
				var mu sync.Mutex
				c.disk.SetFault(func(op disk.Op) error {
					if !strings.HasPrefix(op.Path, before.Dir("/data")) {
						return nil
					}
					mu.Lock()
					defer mu.Unlock()
					return fault(op)
				})
				s, err := Open(c.options)
				if c.disk.SetFault(nil); err == nil {
					_ = s.Close() // The fault may have stopped the store.
				}
				c.disk.Kill()
				s, err = Open(c.options)
				c.must(err)
				lowered := slices.ContainsFunc(s.Replicas(), func(r backend.Replica) bool { return r.Standing != backend.Proven })
				if whole := c.judge(name, s.authority); lowered || s.current().Authority != before || len(whole) != 3 {
					t.Errorf("%s: the sound store was salvaged, or has lost its standing; %d of 3 groups are whole", name, len(whole))
				}
				c.must(s.Close())
			})
		})
	}
}

// A path to a shared disk that flaps fails some reads at random, on every host at once. No sector is lost.
func TestReadsThatFailAtRandomLeadToNoSalvage(t *testing.T) {
	onSoundStores(t, func(startWith func(string, func(disk.Op) error)) {
		for _, percent := range []int{5, 15, 30, 50, 70} {
			for seed := range uint64(10) {
				dice := rand.New(rand.NewPCG(seed, 0))
				startWith(fmt.Sprintf("%d%% with seed %d", percent, seed), func(op disk.Op) error {
					if (op.Kind == disk.OpRead || seed%2 == 0 && !op.Kind.Changes()) && dice.IntN(100) < percent {
						return syscall.EIO
					}
					return nil
				})
			}
		}
	})
}

// The volume is mounted just after the start has found its files missing.
func TestAVolumeThatComesDuringAStartIsNotSalvaged(t *testing.T) {
	onSoundStores(t, func(startWith func(string, func(disk.Op) error)) {
		for steps := range 12 {
			left := steps
			startWith(fmt.Sprintf("after %d steps", steps), func(disk.Op) error {
				if left--; left >= 0 {
					return syscall.ENOENT
				}
				return nil
			})
		}
	})
}

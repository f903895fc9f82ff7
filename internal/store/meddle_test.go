package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// meddle gives count random commands, at random moments, and goes on until two switches have got past them. Then it closes the channel.
// Any command may be refused, but on a sound disk nothing may ever fail or differ.
//
// On a slow machine the commands cut nearly every switch short, so the pauses between the further ones grow.
func meddle(r *rig, seed uint64, count int) <-chan struct{} {
	s, rng := r.Store, rand.New(rand.NewPCG(seed, 3))
	other := func() error {
		if s.Status().Authority == "flat" {
			return s.Migrate("pebble", "")
		}
		return s.Migrate("flat", "")
	}
	cancel := func() error { return s.Migrate(s.Status().Authority, "") }
	commands := []func() error{other, other, other, other, other, cancel, s.Pause, s.Resume, s.Abort, s.DropMirror, s.Verify}
	done := make(chan struct{})
	go func() {
		defer close(done)
		deadline := time.Now().Add(2 * time.Minute)
		for given := 0; given < count || s.Status().Switches < 2; given++ {
			stretch := time.Duration(min(1+max(0, given-count)/4, 32))
			_ = commands[rng.IntN(len(commands))]()
			time.Sleep(stretch * time.Duration(rng.Int64N(int64(time.Millisecond<<rng.IntN(8)))))
			if status := s.Status(); status.Err != nil || status.Switches < 2 && time.Now().After(deadline) {
				r.t.Errorf("%+v", status)
				return
			}
		}
	}()
	return done
}

// The writer, the mirror, Pebble's own goroutines, a reader and an operator all race for real.
func TestNoOrderOfCommandsLosesAWriteOrRaisesAFalseAlarm(t *testing.T) {
	t.Parallel()
	bothWays(t, noOrderOfCommandsLosesAWriteOrRaisesAFalseAlarm)
}

func noOrderOfCommandsLosesAWriteOrRaisesAFalseAlarm(t *testing.T, shares bool) {
	lives := uint64(3)
	if long {
		lives = 100
	}
	r := newRig(t, 7, "flat", "pebble").shareBlobs(shares)
	r.options.Now = nil
	r.open()
	for life := range lives {
		r.Run()
		stopReading, meddled := readAllTheTime(r), meddle(r, life, testenv.Sample(200))
		for meddling := true; meddling; r.churn(1) {
			select {
			case <-meddled:
				meddling = false
			default:
			}
		}
		// Whatever state the commands have left, two more must go through.
		for range 2 {
			_ = r.Resume() // it may not be paused
			r.migrateUnderLoad(map[string]string{"flat": "pebble", "pebble": "flat"}[r.Status().Authority])
		}
		stopReading()
		if life%3 == 0 {
			r.stopCleanly()
		} else {
			r.crash(life%3 == 1)
		}
		_, err := VerifyOffline(r.options)
		r.must(err)
		r.open()
		r.check()
		r.must(r.try(Write{Updates: []backend.Update{r.create(1, 1, 1)}})) // so that there is one to judge by
		r.wantStanding(backend.Proven)
	}
}

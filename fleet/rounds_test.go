package fleet

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/afloat-raft/afloat"
)

func hostsFrom(first, count int) []Host {
	hosts := make([]Host, count)
	for i := range hosts {
		hosts[i].ID = afloat.HostID(1 + (first+i)%600)
	}
	return hosts
}

func TestAWaveAsksForAThousandReportsASecondAtMostAndGetsNoOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rounds
		var made atomic.Uint64
		fetch := func(Host) (*Report, error) {
			report := &Report{Directory: made.Add(1)}
			time.Sleep(20 * time.Millisecond)
			return report, nil
		}
		start := time.Now()
		var jobs sync.WaitGroup
		for job := range 120 {
			jobs.Go(func() {
				for range 10 {
					time.Sleep(time.Duration(job) * time.Millisecond)
					before := made.Load()
					for _, q := range r.join(hostsFrom(5*job, 110), fetch) {
						if report, err := q.await(t.Context()); err != nil || report.Directory <= before {
							t.Errorf("got %v, %v after %d reports had been made", report, err, before)
						}
					}
				}
			})
		}
		jobs.Wait()
		took := time.Since(start)
		if most := uint64(600 + took/time.Millisecond); made.Load() > most || took > 10*time.Second {
			t.Errorf("ten polls of every job took %v and %d reports; want at most 10s and %d", took, made.Load(), most)
		}
	})
}

func TestASilentHostDelaysOnlyThoseWhoAskedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rounds{notBefore: time.Now().Add(time.Millisecond)}
		fetch := func(h Host) (*Report, error) {
			if h.ID == 1 {
				time.Sleep(time.Minute)
				return nil, errors.New("silent")
			}
			return &Report{}, nil
		}
		start := time.Now()
		silent := r.join(hostsFrom(0, 2), fetch)[0]
		for range 2 { // in the same round, and in the next
			if _, err := r.join(hostsFrom(1, 1), fetch)[0].await(t.Context()); err != nil || time.Since(start) > time.Second {
				t.Errorf("host 2 answered %v after %v", err, time.Since(start))
			}
		}
		if _, err := silent.await(t.Context()); err == nil {
			t.Error("the silent host counts as up")
		}
	})
}

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/raft"
)

// At some commits this seed needs overtime.
func TestTheSeedThatFailedInTheLastSweep(t *testing.T) {
	if err := Run(7220920, options).Err; err != nil {
		t.Error(err)
	}
}

// These are all values that a seed may draw. About one run in 80 needs overtime with them.
func TestSeedsWithTinyChunksAndASlowDiskHealInTime(t *testing.T) {
	searchReaching(t, 600, "snapshot of many chunks sent", runWithTinyChunks)
}

func runWithTinyChunks(w *world) {
	p := w.drawPlan()
	p.voters, p.hostCount, p.groupCount, p.syncTime, p.keepLogBytes, p.stormTime, p.requestGap = 5, 7, 5, 150*ms, 1, 20*time.Second, 30*ms
	w.drawTimeouts(&p)
	p.limits.ChunkBytes, p.limits.ServedChunks, p.snapshotPaddedBytes = 64, 1, 500
	w.populate(p)
	w.storm()
	w.calm()
}

// A chunk takes up to four election timeouts, so it is asked after again and again, and waits behind those of other groups.
// It takes at most 2 s, since the chunks of foundings that were given up earn no overtime.
func TestSeedsWithNarrowLinksHeal(t *testing.T) {
	searchReaching(t, 5000, "chunk crosses a narrow link", runWithNarrowLinks)
}

func runWithNarrowLinks(w *world) {
	p := w.drawPlan()
	p.chunkTime, p.keepLogBytes = min(w.between(p.electionTimeout/10, 4*p.electionTimeout), 2*time.Second), pick[int64](w, 1, 100)
	p.limits.ChunkBytes, p.snapshotPaddedBytes = 256, pick(w, 150, 500)
	// Each late question of an earlier attempt begins a founding again, and leaves chunks on the link that nobody wants.
	p.repeatRate, p.lateRate, p.echoRate = 0, 0, 0
	w.populate(p)
	w.storm()
	w.calm()
	w.finish()
}

// A chunk arrives each second, from 0.5 s on, and what is awaited never happens.
func TestOnlyChunksThatGetFurtherEarnOvertime(t *testing.T) {
	for _, c := range []struct {
		name             string
		cost             time.Duration
		chunks, of       uint64 // so many arrive, of snapshots that have so many
		installs         bool
		earliest, latest time.Duration
	}{
		{"they get further", time.Second, 60, 60, false, 69 * time.Second, 70 * time.Second},
		{"they have stopped", time.Second, 25, 60, false, healingTime, healingTime},
		{"they begin again and again", time.Second, 1000, 25, false, healingTime, healingTime},
		{"they take ten times what they cost", 100 * ms, 1000, 1000, false, 44 * time.Second, 45 * time.Second},
		{"one snapshot follows another", time.Second, 1000, 25, true, 59 * time.Second, 60 * time.Second},
	} {
		w := newWorld(1, options)
		w.electionTimeout, w.chunkTime, w.limits.ChunkBytes = time.Second, c.cost, 1
		for n := range c.chunks {
			w.after(time.Duration(n)*time.Second+500*ms, func() {
				w.noteChunkArrival(&raft.Message{Type: raft.MsgChunk, To: 1, Group: 1, Token: n / c.of, Index: n % c.of, Data: []byte{0}})
				if c.installs && (n+1)%c.of == 0 {
					w.overtime.noteInstall(puller{1, 1})
				}
			})
		}
		err := w.judge(func() { w.await(healingTime, func() error { return errors.New("never") }) }).Err
		if err == nil || w.now < c.earliest || w.now > c.latest {
			t.Errorf("%s: the wait ended after %v, with %v", c.name, w.now, err)
		}
	}
}

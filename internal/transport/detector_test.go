package transport

import (
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// silenceToSuspect has a peer keep its rhythm for a while, but for one pause, and returns
// after how many beats of silence it is then suspected, or 0 if it never is.
func silenceToSuspect(t *testing.T, before, pause, after, ownLateness int) int {
	t.Helper()
	var r rhythm
	steady := func(beats int) {
		for i := range beats {
			if r.beat((beats-i)%speakingBeats == 1, 0, speakingBeats) {
				t.Fatal("a steady peer was suspected")
			}
		}
	}
	steady(before)
	for range pause {
		r.beat(false, 0, speakingBeats)
	}
	r.beat(true, ownLateness, speakingBeats)
	steady(after)
	for silence := 1; silence < 10*beatsPerTimeout; silence++ {
		if r.beat(false, 0, speakingBeats) {
			return silence
		}
	}
	return 0
}

func TestAPeerIsGivenAsMuchTimeAsItHasLatelyNeeded(t *testing.T) {
	for name, c := range map[string]struct{ before, pause, after, ownLateness, want int }{
		"steady":                {learningBeats, 0, 10, 0, 5},
		"only just connected":   {10, 0, 10, 0, 0},
		"once a little late":    {learningBeats, 3, 10, 0, 13},
		"once wrongly accused":  {learningBeats, 20, 10, 0, 0},
		"late long ago":         {learningBeats, 20, 2 * memoryBeats, 0, 5},
		"this host is the slow": {learningBeats, 0, 10, 3, 17},
	} {
		if got := silenceToSuspect(t, c.before, c.pause, c.after, c.ownLateness); got != c.want {
			t.Errorf("%s: suspected after %d beats, want %d", name, got, c.want)
		}
	}
}

func TestAPeerWhoseLinkDiesInSilenceIsSuspected(t *testing.T) {
	var network network
	rhythmic := func(o *Options, l *limits) { o.ElectionTimeout, l.silenceTicks = time.Second, 1000 }
	a, b := pair(t, both(rhythmic, network.use), rhythmic)
	a.KeepConnected([]backend.HostID{2})
	a.reach(t, b, raft.MsgVote)
	b.KeepConnected([]backend.HostID{1})
	// On a machine that stalls for much of an election timeout, it is right to suspect nobody.
	polled := time.Now()
	await := func(what string, done func() bool) {
		eventually(t, what, func() bool {
			if time.Since(polled) > 150*time.Millisecond {
				t.Skip("this machine is too noisy")
			}
			polled = time.Now()
			return done()
		})
	}
	sent := b.link().BytesSent
	await("a has learned b's rhythm", func() bool {
		return b.link().BytesSent-sent > uint64(len(keepalive)*learningBeats)*3/4
	})
	hints := len(a.hints())
	network.deadUpTo.Store(network.dials.Load())
	await("a suspects b", func() bool { return len(a.hints()) > hints })
}

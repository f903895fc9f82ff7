package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/wire"
)

// learningBeats is ample time for a detector to get to know a peer.
const learningBeats = 250

// silenceToSuspect has a peer keep its rhythm for a while, but for some pauses and as many delays
// of the watching host. It returns after how many beats of silence the peer is then suspected.
func silenceToSuspect(t *testing.T, before, pauses, pause, after, ownLateness int) (beats int) {
	t.Helper()
	var r rhythm
	beat := func(heard bool, late int) bool { return r.beat(heard, late, speakingBeats, beatsPerTimeout) }
	steady := func(beats int) {
		for i := range beats {
			if beat((beats-i)%speakingBeats == 1, 0) {
				t.Fatal("a steady peer was suspected")
			}
		}
	}
	steady(before)
	for range pauses {
		for range pause {
			beat(false, 0)
		}
		beat(true, ownLateness)
	}
	steady(after)
	for silence := 1; silence < 3*memoryBeats; silence++ {
		if beat(false, 0) {
			if beats != 0 {
				t.Fatal("one silence was reported twice")
			}
			beats = silence
		}
	}
	return beats
}

func TestAPeerIsGivenAsMuchTimeAsItHasLatelyNeeded(t *testing.T) {
	for name, c := range map[string]struct{ before, pauses, pause, after, ownLateness, want int }{
		"steady":                 {learningBeats, 0, 0, 10, 0, 5},
		"only just connected":    {2, 0, 0, 0, 0, 5},
		"out of step":            {learningBeats, 9, 2, 10, 0, 5},
		"twice a little late":    {learningBeats, 2, 4, 10, 0, 13},
		"once stalled":           {learningBeats, 1, 20, 10, 0, 5},
		"twice wrongly accused":  {learningBeats, 2, 20, 10, 0, beatsPerTimeout},
		"late long ago":          {learningBeats, 2, 20, 2 * memoryBeats, 0, 5},
		"this host once stalled": {learningBeats, 1, 0, 10, 30, 5},
		"this host is the slow":  {learningBeats, 2, 0, 10, 3, 17},
	} {
		if got := silenceToSuspect(t, c.before, c.pauses, c.pause, c.after, c.ownLateness); got != c.want {
			t.Errorf("%s: suspected after %d beats, want %d", name, got, c.want)
		}
	}
}

func TestASilentPeerIsSuspectedWhateverTheNumberOfPeers(t *testing.T) {
	for _, peers := range []int{2, 17, 64, 120, 1000} {
		for sends, within := range map[bool]time.Duration{true: 120 * time.Millisecond, false: 4 * tenth} {
			e := newEnds()
			e.pace.Peers, e.sends[0] = peers, sends
			e.pass(10 * tenth)
			e.deaf[1] = true
			if e.pass(within); e.suspected != [2]int{0, 1} {
				t.Errorf("with %d peers, and entries flowing: %v, the suspicions after %v are %v", peers, sends, within, e.suspected)
			}
		}
	}
}

func TestAPeerWhoseLinkDiesInSilenceIsSuspected(t *testing.T) {
	var network network
	rhythmic := func(o *Options, l *limits) { o.ElectionTimeout, l.silenceTicks = time.Second, 1000 }
	a, b := pair(t, both(rhythmic, network.use), rhythmic)
	a.KeepConnected([]backend.HostID{2})
	a.reach(t, b, raft.MsgVote)
	a.reach(t, b, raft.MsgAppend) // or b might dial that lane, and the black hole takes only a's connections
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
		return b.link().BytesSent-sent > uint64(len(wire.AppendEcho(nil, 0))*learningBeats)*3/4 // each keepalive is at most an echo
	})
	hints := len(a.hints())
	network.deadUpTo.Store(network.dials.Load())
	await("a suspects b", func() bool { return len(a.hints()) > hints })
}

// ends are the detectors at both ends of a path, which delivers by the next beat. The election timeout is a second.
type ends struct {
	pace      Pace
	now       time.Duration
	detectors [2]Detector
	next      [2]Signs
	// sends says which end has entries for the other. Nothing on the data lane reaches an end that is starved, and nothing at all one that is deaf.
	sends, starved, deaf [2]bool
	// What is sent to an end that is stalled waits, as it does in TCP.
	stalled [2]bool
	waiting [2]time.Duration
	// These count the verdicts of each end.
	failing, suspected, keepalives [2]int
}

func newEnds() *ends { return &ends{pace: Pace{ElectionTimeout: time.Second, Peers: 2}} }

func (e *ends) pass(d time.Duration) {
	count := func(n *int, verdict bool) {
		if verdict {
			*n++
		}
	}
	for until := e.now + d; e.now < until; e.now += e.pace.Beat() {
		signs := e.next
		e.next = [2]Signs{}
		for i, s := range signs {
			s.Connected, s.Wanted, s.UsedData = true, true, e.sends[i]
			v := e.detectors[i].Beat(e.pace, s)
			count(&e.failing[i], v.Failing)
			count(&e.suspected[i], v.Suspect)
			count(&e.keepalives[i], v.SpeakData)
			other := 1 - i
			if e.waiting[other] = max(e.waiting[other], v.Report); !e.stalled[other] {
				v.Report, e.waiting[other] = e.waiting[other], 0
			}
			if !e.deaf[other] && !e.stalled[other] {
				data := (v.SpeakData || e.sends[i]) && !e.starved[other]
				e.next[other] = Signs{Heard: data || v.Speak || v.Report != 0, HeardData: data, Reported: v.Report}
			}
		}
	}
}

const tenth = time.Second / 10

// The ends stop listening at different times, which depend on when the last report was sent.
func TestASoundPathShowsNoSilenceWhileItsUseBeginsAndEnds(t *testing.T) {
	for use := tenth; use < 25*tenth; use += tenth {
		e := newEnds()
		for tenths := range time.Duration(80) {
			e.sends[0] = tenths*tenth < use
			if e.pass(tenth); e.detectors[0].sum+e.detectors[1].sum > 2*time.Nanosecond {
				t.Fatalf("%v after a use of %v began, the detectors are %+v", e.now, use, e.detectors)
			}
		}
		before := e.keepalives
		if e.pass(10 * tenth); e.keepalives != before {
			t.Fatalf("long after a use of %v, they still talk on the data lane", use)
		}
	}
}

func TestALastingSilenceInEitherDirectionIsFailingAtBothEndsAgainAndAgain(t *testing.T) {
	for starved := range 2 {
		e := newEnds()
		e.sends[0], e.starved[starved] = true, true
		if e.pass(7 * tenth); e.failing != [2]int{} {
			t.Fatalf("end %d is starved, and the verdicts come too early: %v", starved, e.failing)
		}
		if e.pass(2 * tenth); e.failing != [2]int{1, 1} {
			t.Fatalf("end %d is starved, and within an election timeout the verdicts are %v", starved, e.failing)
		}
		// Each verdict has every group looked at.
		if e.pass(20 * tenth); min(e.failing[0], e.failing[1]) < 5 || max(e.failing[0], e.failing[1]) > 25 {
			t.Fatalf("end %d is starved, and after three election timeouts the verdicts are %v", starved, e.failing)
		}
	}
}

func TestSilencesOfAllLanesAddUpUnlessTheyAreShortOrRare(t *testing.T) {
	addUpSilences(t, func(e *ends, silent bool) { e.stalled[1] = silent })
}

// That is what a connection does while TCP retransmits on a full link.
func TestShortSilencesOfTheDataLaneAloneDoNotAddUp(t *testing.T) {
	e := newEnds()
	e.sends[0] = true
	for range 100 {
		e.starved[1] = true
		e.pass(6 * tenth)
		e.starved[1] = false
		e.pass(tenth)
	}
	if e.failing != [2]int{} {
		t.Errorf("the verdicts are %v", e.failing)
	}
}

func addUpSilences(t *testing.T, silence func(e *ends, silent bool), only ...string) {
	for name, c := range map[string]struct {
		silent, open time.Duration
		fails        bool
	}{
		"flapping":        {4 * tenth, tenth / 2, true},
		"flapping faster": {3 * tenth, tenth / 2, true},
		"flapping mildly": {3 * tenth, 5 * tenth, true},
		"short":           {tenth * 3 / 2, tenth / 5, false},
		"rare":            {6 * tenth, 20 * tenth, false},
	} {
		if len(only) > 0 && !slices.Contains(only, name) {
			continue
		}
		e := newEnds()
		e.sends[0] = true
		for n := 0; n < 10 || n < 100 && !c.fails; n++ {
			silence(e, true)
			e.pass(c.silent)
			silence(e, false)
			e.pass(c.open)
		}
		if (e.failing[1] > 0) != c.fails {
			t.Errorf("%s: there were %d verdicts", name, e.failing[1])
		}
	}
}

// These are the cases of TestSilencesAddUpUnlessTheyAreShortOrRare that are not expected to fail.
func TestShortOrRareSilencesOfTheDataLaneDoNotAddUp(t *testing.T) {
	addUpSilences(t, func(e *ends, silent bool) { e.starved[1] = silent }, "short", "rare")
}

// End 0 has stopped listening, so it misses nothing itself, and it gets no report.
func TestAnEndThatHasGoneDeafDoesNotHideThatByTalkingOn(t *testing.T) {
	e := newEnds()
	e.sends[0] = true
	e.pass(tenth)
	e.sends[0] = false
	e.pass(21 * tenth)
	e.deaf[0], e.sends[1] = true, true
	if e.pass(10 * tenth); e.failing[1] == 0 {
		t.Fatal("the other end has found nothing within an election timeout")
	}
}

func TestAHostWithTooManyPeersForARhythmStillSuspectsOneThatSendsItEntries(t *testing.T) {
	e := newEnds()
	e.pace.Peers, e.sends[0] = 640, true
	e.pass(100 * tenth)
	e.deaf[1], e.suspected = true, [2]int{}
	if e.pass(240 * time.Millisecond); e.suspected[1] != 1 {
		t.Fatalf("after 240 ms, the suspicions are %v", e.suspected)
	}
}

// Each end has a detector, so the peer's report takes its round trip. The lane may be blocked before its first use.
func TestADataLaneThatIsBlockedEitherWayIsFoundAtBothEndsWithinAnElectionTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{50, 100, 150, 200, 500, 1000, 10_000} {
		for _, starved := range [][2]bool{{true, false}, {false, true}, {true, true}} {
			for beats := range time.Duration(3 * beatsPerTimeout) {
				e := newEnds()
				e.pace.ElectionTimeout, e.sends[0] = timeout*time.Millisecond, true
				e.pass(beats * e.pace.Beat())
				e.starved = starved
				if e.pass(e.pace.ElectionTimeout); min(e.failing[0], e.failing[1]) == 0 {
					t.Errorf("with an election timeout of %v, starved %v after %d beats, the verdicts are %v", e.pace.ElectionTimeout, starved, beats, e.failing)
					break
				}
			}
		}
	}
}

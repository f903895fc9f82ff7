package transport

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
)

// Two detectors face each other over a perfect network. Their hosts talk at every beat for a while, and then have nothing to say.
func TestAPeerIsNotSuspectedWhenItsLoadEnds(t *testing.T) {
	for _, peers := range []int{2, 16, 17, 32, 33, 48, 64, 65} {
		var ends [2]Detector
		var said [2]Verdict
		for beat := range 2 * learningBeats {
			busy, last := beat < learningBeats+10, said
			for i := range ends {
				other := last[1-i]
				said[i] = ends[i].Beat(Pace{time.Second, peers}, Signs{
					Connected: true, Wanted: true, Spoke: busy, Reported: other.Report,
					Heard: busy || other.Speak || other.SpeakData || other.Report != 0,
				})
			}
			if said[0].Suspect {
				t.Errorf("with %d peers, one was suspected %d beats after the load", peers, beat-learningBeats-9)
			}
		}
	}
}

// tricklingConn sends 500 bytes in each 10 ms, without a break.
type tricklingConn struct{ net.Conn }

func (c tricklingConn) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; rest = rest[min(500, len(rest)):] {
		time.Sleep(10 * time.Millisecond)
		if _, err := c.Conn.Write(rest[:min(500, len(rest))]); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func TestAPathOnWhichBytesKeepArrivingIsNotFailing(t *testing.T) {
	for _, withTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", withTLS), func(t *testing.T) {
			t.Parallel()
			var verdicts atomic.Int64
			common := func(o *Options, _ *limits) {
				o.ElectionTimeout, o.Failing = time.Second, func(backend.HostID) { verdicts.Add(1) }
			}
			if withTLS {
				common = both(common, secured(t, newAuthority(t)))
			}
			a, b := pair(t, both(common, func(o *Options, _ *limits) {
				o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
					conn, err := DialTCP(ctx, addr)
					return tricklingConn{conn}, err
				}
			}), common)
			a.KeepConnected([]backend.HostID{2})
			a.reach(t, b, raft.MsgVote)
			a.reach(t, b, raft.MsgAppend)
			const appends = 400
			for range appends {
				a.Send(2, []raft.Message{{Type: raft.MsgAppend, Entries: []backend.Entry{{Index: 1, Data: make([]byte, 1000)}}}})
				time.Sleep(10 * time.Millisecond) // twice what the path carries
			}
			if b.await(t, appends); verdicts.Load() > 0 {
				t.Errorf("the path was said to be failing %d times", verdicts.Load())
			}
		})
	}
}

// One end sends, and from some moment on nothing arrives on the data lane. The control lane works.
func TestABlockedDataLaneIsFoundWithinAnElectionTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{50, 100, 150, 200, 500, 1000, 10_000} {
		pace := Pace{timeout * time.Millisecond, 2}
		var d Detector
		d.Beat(pace, Signs{Connected: true, Wanted: true, Heard: true, UsedData: true, Reported: 1}) // the peer says that it listens
		took := pace.Beat()
		for took < 10*pace.ElectionTimeout {
			if took += pace.Beat(); d.Beat(pace, Signs{Connected: true, Wanted: true, Heard: true, UsedData: true}).Failing {
				break
			}
		}
		if took > pace.ElectionTimeout {
			t.Errorf("with an election timeout of %v it took %v", pace.ElectionTimeout, took)
		}
	}
}

// Every connection takes half a second. The data lane's is closed while it is in use.
func TestOneSlowConnectIsNoFailingPath(t *testing.T) {
	var verdicts atomic.Int64
	common := func(o *Options, _ *limits) {
		o.ElectionTimeout, o.Failing = time.Second, func(backend.HostID) { verdicts.Add(1) }
		o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			time.Sleep(time.Second / 2)
			return DialTCP(ctx, addr)
		}
	}
	a, b := pair(t, common, common)
	a.KeepConnected([]backend.HostID{2})
	a.reach(t, b, raft.MsgVote)
	a.reach(t, b, raft.MsgAppend)
	p := a.peer(2)
	p.mu.Lock()
	p.lanes[dataLane].current.close(errSilent)
	p.mu.Unlock()
	a.reach(t, b, raft.MsgForward)
	if verdicts.Load() > 0 {
		t.Errorf("the path was said to be failing %d times", verdicts.Load())
	}
}

// The hosts of a new group exchange entries for up to an election timeout before each is told to keep the other connected.
func TestTheTimeBeforeAPeerIsWantedDoesNotDelayItsSuspicion(t *testing.T) {
	pace, wantedFrom := Pace{time.Second, 4}, [2]int{beatsPerTimeout / 2, beatsPerTimeout}
	var ends [2]Detector
	var said [2]Verdict
	for beat := range 2 * learningBeats {
		last := said
		for i := range ends {
			other := last[1-i]
			said[i] = ends[i].Beat(pace, Signs{
				Connected: true, Wanted: beat >= wantedFrom[i], UsedData: beat == 0, Reported: other.Report,
				Heard: other.Speak || other.SpeakData || other.Report != 0, HeardData: other.SpeakData,
			})
		}
	}
	for range speakingBeats + suspectBeats {
		if ends[0].Beat(pace, Signs{Connected: true, Wanted: true}).Suspect {
			return
		}
	}
	t.Errorf("a frozen peer was not suspected in time: %+v", ends[0].rhythm)
}

// The starter has just restarted. Until it is told that it wants its peer, it has nothing to send but an answer to each heartbeat.
func TestAHostThatHasJustStartedKeepsTheRhythmThatItsPeerExpects(t *testing.T) {
	pace := Pace{time.Second, 4}
	var watcher, starter Detector
	for beat := range beatsPerTimeout {
		answers := beat%15 == 0
		heard := starter.Beat(pace, Signs{Connected: true, Heard: true, Spoke: answers}).Speak || answers
		if watcher.Beat(pace, Signs{Connected: true, Wanted: true, Heard: heard}).Suspect {
			t.Fatalf("it was suspected after %d beats", beat)
		}
	}
	if watcher.rhythm.recent != (lateness{}) {
		t.Errorf("its peer has learned a lateness of %+v", watcher.rhythm.recent)
	}
}

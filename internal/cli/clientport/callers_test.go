package clientport

import (
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/handoff"
)

func TestADoorThatIsAskedToStopStopsItsOldProcessAndWaitsForIt(t *testing.T) {
	stopBesideAnOldProcess(t, func(p *process, line *handoff.Line) {
		p.callers.add(line, callPredecessor)
		p.heed(handoff.Message{Kind: askStop})
	})
}

// A supervisor that stops lets go of its line, and the door can see that before it hears the request.
func TestADoorThatIsDesertedStopsItsOldProcessAndWaitsForIt(t *testing.T) {
	stopBesideAnOldProcess(t, func(p *process, line *handoff.Line) {
		p.callers.add(line, callPredecessor)
		p.Attended = true
		p.stopIfUnattended()
	})
}

func TestADoorThatIsStoppingStopsAnOldProcessThatCallsLate(t *testing.T) {
	stopBesideAnOldProcess(t, func(p *process, line *handoff.Line) {
		p.heed(handoff.Message{Kind: askStop})
		p.callers.add(line, callPredecessor)
	})
}

func stopBesideAnOldProcess(t *testing.T, stop func(*process, *handoff.Line)) {
	ours, file, err := handoff.Pair()
	if err != nil {
		t.Fatal(err)
	}
	theirs, err := handoff.Open[*net.UnixConn](file, net.FileConn)
	if err != nil {
		t.Fatal(err)
	}
	defer theirs.Close()
	p, line := &process{stop: func() {}}, handoff.NewLine(ours)
	defer p.callers.hangUp()
	stop(p, line)
	_ = theirs.SetReadDeadline(time.Now().Add(time.Minute))
	if m, err := handoff.NewLine(theirs).Receive(); err != nil || m.Kind != askStop {
		t.Fatalf("the old process heard %v (%v)", m.Kind, err)
	}
	ended := make(chan struct{})
	go func() {
		p.callers.awaitPredecessors()
		close(ended)
	}()
	select {
	case <-ended:
		t.Fatal("the door has ended ahead of its old process")
	case <-time.After(5 * callPause):
	}
	p.callers.remove(line)
	_ = line.Close()
	<-ended
}

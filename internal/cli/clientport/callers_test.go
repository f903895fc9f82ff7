package clientport

import (
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/handoff"
)

func TestADoorThatIsAskedToStopStopsItsOldProcessAndWaitsForIt(t *testing.T) {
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
	p.callers.add(line, callPredecessor)

	p.heed(handoff.Message{Kind: askStop})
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

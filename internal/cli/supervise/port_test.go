package supervise

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/internal/cli/handoff"
)

func TestAPortIsClosedIfNoHostTakesItButNotIfARunningHostLeftIt(t *testing.T) {
	for script, wantOpen := range map[string]bool{"exec sleep 600": false, "echo up >&3; exec sleep 600": true} {
		s := newStage(t, script, "")
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err == nil {
				s.mailbox, err = handoff.New()
			}
			if err == nil {
				err = s.mailbox.Leave(handoff.Port{Addr: "port", Listener: l})
			}
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			defer s.mailbox.Close()
			ctx, cancel := context.WithTimeout(t.Context(), handoffTime+2*time.Second)
			defer cancel()
			s.run(ctx, s.Releases[0], false, "")
			if _, open := s.mailbox.Take(); open != wantOpen {
				t.Errorf("the port is open: %t", open)
			}
		})
	}
}

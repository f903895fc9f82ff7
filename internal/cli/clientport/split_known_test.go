//go:build known_failures

package clientport

import (
	"io"
	"testing"

	"github.com/afloat-raft/afloat/kv"
)

func TestAMarkLeadsToTheHostThoughSilentConnectionsHaveComeAheadOfIt(t *testing.T) {
	s := newStage(t, 2)
	marked, _, _ := s.dial(t), s.dial(t), s.dial(t)
	pushedOut := <-s.atDoor
	defer pushedOut.Close()
	if pushedOut.RemoteAddr().String() == marked.LocalAddr().String() {
		t.Fatal("the connection has gone to the door before its mark came")
	}
	must(io.WriteString(marked, kv.DirectMark))
	expect(t, s.atHost, marked, kv.DirectMark)
}

package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat"
)

// array sends one command as redis-py does. Its arguments are separated by spaces.
func (c *terminal) array(command string) *terminal {
	c.t.Helper()
	args := strings.Fields(command)
	out := redcon.AppendArray(nil, len(args))
	for _, arg := range args {
		out = redcon.AppendBulkString(out, arg)
	}
	if _, err := c.Write(out); err != nil {
		c.t.Fatal(err)
	}
	return c
}

// At that word redis-py sends its whole pipeline again, to every host. This host may get only one of its commands.
func TestAHostThatKnowsNoGroupsDoesNotSayClusterDownToRedisPy(t *testing.T) {
	server := newServer(1, nil, ServerOptions{Topology: func() *Topology { return nil }})
	l := listen(t, "127.0.0.1:0")
	serve(t, server, l)
	for _, command := range []string{"GET b", "INCR b"} {
		dialTerminal(t, l.Addr().String()).array(command).expect("-TRYAGAIN this host does not know")
	}
	dialTerminal(t, l.Addr().String()).array("TAG 1 GET b").expect("*4", ":1", ":0", ":0", "-CLUSTERDOWN ")
}

// Its asyncio client would send again, to every host, each command of the pipeline whose reply was 0 or nil.
func TestAHostThatKnowsNoGroupsDoesNotBreakRedisPysConnection(t *testing.T) {
	server := newServer(1, nil, ServerOptions{Topology: func() *Topology { return nil }})
	l := listen(t, "127.0.0.1:0")
	serve(t, server, l)
	dialTerminal(t, l.Addr().String()).array("INCR b").expect("-TRYAGAIN ").array("INCR b").expect("-TRYAGAIN ")
}

// redis-py writes a command of over 6,000 bytes by itself, and reads nothing until it has written all. If it pauses between
// its writes, the replies leave before the next command comes. The test reads each, only to be sure of that.
func TestACommandDoesNotOvertakeItsRetryThoughRedisPyWritesItsPipelineInPieces(t *testing.T) {
	large := " " + strings.Repeat("x", pieceBytes)
	for name, pipeline := range map[string][]string{
		"large, small":        {"SET " + keyOne + large, "SET " + keyOne + " last"},
		"small, large":        {"SET " + keyOne + " first", "SET " + keyOne + large},
		"small, large, small": {"SET " + keyOne + " first", "SET " + keyTwo + large, "SET " + keyOne + " last"},
		"large, large, small": {"SET " + keyOne + large, "SET " + keyTwo + large, "SET " + keyOne + " last"},
	} {
		for _, refusal := range []string{"-MOVED ", "-TRYAGAIN "} {
			t.Run(name+refusal, func(t *testing.T) {
				t.Parallel()
				s := newStage(t, ServerOptions{})
				c, began := s.terminal(1).array(pipeline[0]), time.Now()
				s.next().fail(map[string]error{"-MOVED ": afloat.ErrStopped, "-TRYAGAIN ": afloat.ErrBusy}[refusal])
				c.expect(refusal)
				s.automatic.Store(true)
				if len(pipeline) == 3 {
					c.array(pipeline[1]).expect("+OK")
				}
				c.array(pipeline[len(pipeline)-1])
				if time.Since(began) < restTime/2 { // nothing is promised to a client that stalls
					c.expect("-MOVED 3300 ")
				}
			})
		}
	}
}

func TestAClientThatWaitsForEachReplyMayDeleteAtOnceWhatAFullDiskRefused(t *testing.T) {
	s := newStage(t, ServerOptions{})
	c := s.terminal(1).array("SET b " + strings.Repeat("x", pieceBytes))
	s.next().fail(afloat.ErrDiskFull)
	c.expect("-DISKFULL ")
	s.automatic.Store(true)
	c.array("DEL b").expect(":0")
}

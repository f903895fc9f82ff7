// Package clientport decides which process serves a connection to a client port, and keeps a door's process on that port.
//
// Whoever accepts a connection looks at its first bytes without reading them. One with the mark of a kv.Client is the
// host's, and any other is the door's. Three kinds of process take part:
//
//   - A door's process ([RunDoor]) holds the port and a Unix socket, on which the others call it. It hands marked connections
//     on as descriptors. To upgrade itself, it gives its sockets to a successor.
//   - A host ([Port]) calls the door's process and takes those connections. If there is none, it holds the port, with a door inside.
//   - A supervisor ([Keeper]) starts the door's process, and revives it.
//
// A caller whose line ends calls again, and so finds the successor or the revived door. Only processes of one user talk to each other.
package clientport

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/handoff"
)

// Processes of different builds exchange these messages, so a value never changes its meaning. Unknown ones are ignored.
const (
	// A caller begins with one of these.
	callHost        handoff.Kind = 'H'
	callSupervisor  handoff.Kind = 'S' // answered by sayPID
	callPredecessor handoff.Kind = 'P'
	callStats       handoff.Kind = 'M' // answered in kind, with kv.Stats as JSON

	sayPID     handoff.Kind = 'p' // in decimal
	sayCluster handoff.Kind = 'i' // the id of the host's cluster, as text
	askUpgrade handoff.Kind = 'u'
	askStop    handoff.Kind = 'x'
	giveDirect handoff.Kind = 'd' // a marked connection

	// A door sends its successor the listeners, and then sayBequest. The successor answers sayReady, and gets sayGo and the connections.
	giveListener handoff.Kind = 'l' // the body names its purpose
	sayBequest   handoff.Kind = 'b'
	sayReady     handoff.Kind = 'r'
	sayGo        handoff.Kind = 'g'
	giveUnsorted handoff.Kind = 'n' // a connection of which nothing was read
	giveClient   handoff.Kind = 'c' // the body is its state
)

const (
	// sendTime is how long a process that does not read its line is waited for, as when it is frozen.
	sendTime = time.Second
	// startTime is how long a door's process may take to start.
	startTime = 20 * time.Second
	// StopTime is a little more than it takes to give any request its answer.
	StopTime = 13 * time.Second
	// callPause is how soon a door that is not there is called again.
	callPause = 10 * time.Millisecond
)

// Name returns the name under which a host's door is called. addr is the address on which that door listens.
func Name(cluster string, id afloat.HostID, addr string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q %d %q", os.Geteuid(), cluster, id, addr))
	return fmt.Sprintf("afloat-door-%x", sum[:10])
}

// call opens a line to a door, and says who calls. It does not wait for the door to answer.
func call(name string, as handoff.Kind) (*handoff.Line, error) { return callBy(handoff.Dial, name, as) }

func callBy(dial func(string) (*handoff.Line, error), name string, as handoff.Kind) (*handoff.Line, error) {
	line, err := dial(name)
	if err != nil {
		return nil, err
	}
	if err := line.Send(as, nil, nil, sendTime); err != nil {
		_ = line.Close()
		return nil, err
	}
	return line, nil
}

// listen gives each message to take, until the line or ctx ends. It closes the line.
func listen(ctx context.Context, line *handoff.Line, take func(handoff.Message)) {
	defer line.Close()
	defer context.AfterFunc(ctx, func() { _ = line.Close() })()
	for {
		m, err := line.Receive()
		if err != nil {
			return
		}
		take(m)
	}
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Package clientport decides which process serves each connection to a client port, and keeps the Redis proxy running
// on that port. The code calls the proxy the door.
//
// The process that accepts a connection peeks at its first bytes. A "marked" connection, which begins with the mark of
// a kv.Client, goes to the host. Any other goes to the proxy. Three kinds of process take part:
//
//   - The proxy's process ([RunDoor]) holds the port, and a Unix socket on which the other processes call it. It passes
//     marked connections to the host as file descriptors. To upgrade itself, it passes its sockets to a successor
//     process.
//   - A host ([Port]) calls the proxy's process, and receives those connections. If there is no such process, the host
//     holds the port, and runs the proxy inside itself.
//   - A supervisor ([Keeper]) starts the proxy's process, and restarts it if it dies.
//
// A caller whose Unix connection (line) ends calls again, and so finds the successor or the restarted proxy. Only
// processes of the same user talk to each other.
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

// These are the kinds of message on a Unix connection to the proxy. Processes of different builds exchange them, so a
// value never changes its meaning. Unknown kinds are ignored.
const (
	// A caller's first message is one of these, and says who is calling.
	callHost        handoff.Kind = 'H'
	callSupervisor  handoff.Kind = 'S' // answered by sayPID
	callPredecessor handoff.Kind = 'P'
	callStats       handoff.Kind = 'M' // answered by callStats, with kv.Stats as JSON

	sayPID     handoff.Kind = 'p' // the proxy's process id, in decimal
	sayCluster handoff.Kind = 'i' // the id of the host's cluster, as text
	askUpgrade handoff.Kind = 'u'
	askStop    handoff.Kind = 'x'
	giveDirect handoff.Kind = 'd' // a marked connection

	// In an upgrade, the proxy sends its successor the listeners, and then its state (sayBequest). The successor
	// answers sayReady, and then receives sayGo and the connections.
	giveListener handoff.Kind = 'l' // the body names its purpose
	sayBequest   handoff.Kind = 'b'
	sayReady     handoff.Kind = 'r'
	sayGo        handoff.Kind = 'g'
	giveUnsorted handoff.Kind = 'n' // a connection of which nothing was read
	giveClient   handoff.Kind = 'c' // the body is its state
)

const (
	// sendTime is the timeout for sending to a process that does not read its Unix connection, as when it is frozen.
	sendTime = time.Second
	// startTime is how long the proxy's process may take to start.
	startTime = 20 * time.Second
	// StopTime is how long a stopping proxy gets to answer its requests. It is a little more than the longest that a
	// request can take.
	StopTime = 13 * time.Second
	// callPause is the pause between attempts to call a proxy that is not running.
	callPause = 10 * time.Millisecond
)

// Name returns the name of the Unix socket of a host's proxy. addr is the TCP address on which that proxy listens.
func Name(cluster string, id afloat.HostID, addr string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q %d %q", os.Geteuid(), cluster, id, addr))
	return fmt.Sprintf("afloat-door-%x", sum[:10])
}

// call connects to the proxy's Unix socket, and sends a first message, of the kind as, that says who is calling. It does not wait for an
// answer.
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

// listen passes each message on a Unix connection (line) to take, until that connection or ctx ends. It closes the
// connection.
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

// pause sleeps for d, and reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

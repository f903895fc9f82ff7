package replica

import (
	"io"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

// enter asks the scheduler for a slot in which to run background work. If none is free it returns nil, and the event
// loop processes the replica again when there is one.
func (r *replica) enter(kind background.Kind, urgent bool) *background.Place {
	return r.shard.scheduler.Enter(&r.client, kind, background.UrgentIf(urgent))
}

// awaited reports whether requests wait for this replica's state machine, or soon will.
func (r *replica) awaited() bool { return r.pendingBytes > 0 || r.node.Leads() }

// background calls run on another goroutine, and then finish on the shard's.
func (r *replica) background(run, finish func()) {
	r.jobStarted()
	r.shard.env.Background(closureJob{func() {
		defer r.working.Add(-1)
		run()
	}, func() {
		finish()
		r.jobEnded()
	}})
}

func (r *replica) jobStarted() {
	r.running++
	r.working.Add(1)
}

type closureJob struct{ run, finish func() }

func (j closureJob) Run()    { j.run() }
func (j closureJob) Finish() { j.finish() }

// yielding wraps the reader or writer of a snapshot that is given to a state machine. Before each piece it tells the
// scheduler that the machine is not stuck, and lets the host's other work run.
type yielding struct {
	io.Reader
	io.Writer
	place *background.Place
	env   Env
	// pieces, unless nil, counts the pieces that have been read or written.
	pieces *atomic.Int64
}

// stream wraps a snapshot's reader or writer, so that each piece counts as progress of this replica's state machine.
func (r *replica) stream(from io.Reader, to io.Writer, place *background.Place) yielding {
	return yielding{Reader: from, Writer: to, place: place, env: r.shard.env, pieces: &r.streamed}
}

func (y yielding) yield() {
	if y.pieces != nil {
		y.pieces.Add(1)
	}
	y.place.Stir()
	y.env.Yield()
}

func (y yielding) Read(p []byte) (int, error) {
	y.yield()
	return y.Reader.Read(p[:min(len(p), raft.PieceBytes)])
}

func (y yielding) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		y.yield()
		var n int
		n, err = y.Writer.Write(p[written:min(len(p), written+raft.PieceBytes)])
		written += n
	}
	return written, err
}

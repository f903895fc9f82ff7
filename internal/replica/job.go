package replica

import (
	"io"
	"sync/atomic"

	"github.com/afloat-raft/afloat/internal/background"
	"github.com/afloat-raft/afloat/internal/raft"
)

// enter takes a place for background work, or else has the replica advanced when there is one.
func (r *replica) enter(kind background.Kind, urgent bool) *background.Place {
	return r.shard.scheduler.Enter(&r.client, kind, background.UrgentIf(urgent))
}

// awaited reports whether requests wait for this replica's state machine, or soon will.
func (r *replica) awaited() bool { return r.pendingBytes > 0 || r.node.Leads() }

// background runs work off the shard, and then finish on it.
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

// yielding is the stream of a snapshot, as a state machine sees it. After each piece it
// tells the scheduler that the machine is not stuck, and lets the host's other work run.
type yielding struct {
	io.Reader
	io.Writer
	place *background.Place
	env   Env
	// pieces, unless nil, counts them.
	pieces *atomic.Int64
}

// stream returns a snapshot's stream whose pieces count as the progress of this replica's state machine.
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

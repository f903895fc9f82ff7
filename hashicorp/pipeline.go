package hashicorp

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	"golang.org/x/sync/semaphore"

	"github.com/afloat-raft/afloat"
)

const (
	// windowBytes bounds the commands that are under way. Each counts for at least leastCost, so they are 4,096 at most.
	windowBytes = 16 << 20
	leastCost   = 4 << 10
	resendDelay = 2 * time.Millisecond
)

// pipeline has the leader's commands from Apply until the FSM has run them.
//
// hashicorp/raft applies a leader's commands in order, and only if that leader appended them. Afloat may refuse one under overload,
// let a small one overtake, or pass one to the next leader. So each command carries its term and a number, and every replica skips one
// that is out of place (position.admit). The pipeline then sends again from the oldest. A second copy is out of place too, so none runs twice.
type pipeline struct {
	submit func(afloat.Request, func(afloat.Result, error))
	window *semaphore.Weighted

	mu sync.Mutex
	// refusal is nil while this server leads. term is the last in which it did.
	refusal   error
	term, seq uint64
	// pending has consecutive commands of that term. The first sent of them have been submitted.
	pending []*proposal
	sent    int
	// unanswered counts the submissions that Afloat has yet to answer.
	unanswered int
	// sending means that some goroutine is submitting. stalled means that a command did not get through,
	// so that nothing is submitted until all the rest have been answered.
	sending, stalled bool
}

type proposal struct {
	future
	seq     uint64
	encoded []byte
}

func (p *proposal) cost() int64 { return int64(max(len(p.encoded), leastCost)) }

func newPipeline(submit func(afloat.Request, func(afloat.Result, error))) *pipeline {
	return &pipeline{submit: submit, window: semaphore.NewWeighted(windowBytes), refusal: raft.ErrNotLeader}
}

// add takes a command. If that names a term, it is taken only in that term.
func (l *pipeline) add(c command, timeout time.Duration) *future {
	c.unixNanos = time.Now().UnixNano()
	p := &proposal{future: future{done: make(chan struct{})}, encoded: c.encode()}
	if !l.window.TryAcquire(p.cost()) {
		ctx, cancel := within(context.Background(), timeout)
		defer cancel()
		if l.window.Acquire(ctx, p.cost()) != nil {
			return finished(raft.ErrEnqueueTimeout)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.refusal != nil:
		l.end(p, l.refusal)
	case c.term != 0 && c.term != l.term:
		l.end(p, raft.ErrNotLeader)
	default:
		l.seq++
		p.seq = l.seq
		number(p.encoded, l.term, p.seq)
		l.pending = append(l.pending, p)
		l.send()
	}
	return &p.future
}

// within is context.WithTimeout, but takes 0 for no limit.
func within(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

// send submits the pending commands in order. It needs mu, and releases it meanwhile, since Afloat may answer at once.
func (l *pipeline) send() {
	if l.sending {
		return
	}
	l.sending = true
	for l.refusal == nil && !l.stalled && l.sent < len(l.pending) {
		p := l.pending[l.sent]
		if l.sent == 0 {
			p.encoded[oldestAt] = 1
		}
		l.sent++
		l.unanswered++
		l.mu.Unlock()
		l.submit(afloat.Request{Command: p.encoded, Frees: op(p.encoded[0]) == opDiscard}, func(_ afloat.Result, err error) { l.answered(p, err) })
		l.mu.Lock()
	}
	l.sending = false
}

// answered takes Afloat's answer to one submission. A leader's FSM has run the command by then, unless it was skipped or refused.
func (l *pipeline) answered(p *proposal, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unanswered--
	switch {
	case len(l.pending) == 0 || p.seq < l.pending[0].seq:
	case err == nil || errors.Is(err, afloat.ErrBusy) || errors.Is(err, afloat.ErrUnavailable) || errors.Is(err, afloat.ErrUnknown):
		l.stalled = true
	case l.refusal != nil:
		l.failAll(raft.ErrLeadershipLost)
	default:
		l.failAll(fmt.Errorf("a command under way has failed (%v): %w", err, afloat.ErrUnknown))
	}
	if l.stalled && l.unanswered == 0 {
		time.AfterFunc(resendDelay, l.resend)
	}
}

func (l *pipeline) resend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stalled, l.sent = false, 0
	l.send()
}

// outcome is what came of a command that has run.
type outcome struct {
	term, seq, index uint64
	response         any
}

// applied ends the futures of some commands that have run. The machine has now come to an entry of the given term.
func (l *pipeline) applied(outcomes []outcome, term uint64) {
	l.mu.Lock()
	ran := l.pending[:0]
	for _, o := range outcomes {
		if len(l.pending) > 0 && o.term == l.term && o.seq == l.pending[0].seq {
			l.pending[0].index, l.pending[0].response = o.index, o.response
			ran, l.pending, l.sent = ran[:len(ran)+1], l.pending[1:], max(l.sent-1, 0)
		}
	}
	if term > l.term { // No entry of an earlier term can follow, so the rest will never run.
		l.failAll(raft.ErrNotLeader)
	}
	l.mu.Unlock()
	for _, p := range ran {
		l.end(p, nil)
	}
	clear(ran)
}

// lead opens the pipeline in a term.
func (l *pipeline) lead(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if errors.Is(l.refusal, raft.ErrRaftShutdown) {
		return
	}
	l.failAll(raft.ErrLeadershipLost)
	l.refusal, l.term = nil, term
}

// follow closes the pipeline. The commands under way get some time in which the next leader's log may show their fate.
func (l *pipeline) follow(patience time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refusal != nil {
		return
	}
	l.refusal = raft.ErrNotLeader
	last := l.seq
	time.AfterFunc(patience, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.seq == last {
			l.failAll(raft.ErrLeadershipLost)
		}
	})
}

// loseTrack gives up the commands under way if a snapshot, whose last command is of the given term, may hide their fate.
func (l *pipeline) loseTrack(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if term >= l.term {
		l.failAll(raft.ErrLeadershipLost)
	}
}

func (l *pipeline) shutDown() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusal = raft.ErrRaftShutdown
	l.failAll(l.refusal)
}

func (l *pipeline) failAll(err error) {
	for _, p := range l.pending {
		l.end(p, err)
	}
	l.pending, l.sent = nil, 0
}

func (l *pipeline) end(p *proposal, err error) {
	l.window.Release(p.cost())
	p.finish(err)
}

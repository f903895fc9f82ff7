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
	// windowBytes limits the total size of the commands that are under way. Each counts for at least leastCost, so
	// there are at most 4,096.
	windowBytes = 16 << 20
	leastCost   = 4 << 10
	resendDelay = 2 * time.Millisecond
)

// pipeline holds the leader's commands from Apply until the FSM has run them.
//
// hashicorp/raft applies a leader's commands in order, and only if that leader appended them. Afloat may refuse a
// command under overload, let a small one overtake, or forward one to the next leader. So each command carries its term
// and a sequence number, and every replica skips a command that is out of order (position.admit). The pipeline then
// resends from the oldest command that has not run. A second copy of a command is out of order too, so none runs twice.
type pipeline struct {
	submit func(afloat.Request, func(afloat.Result, error))
	window *semaphore.Weighted

	mu sync.Mutex
	// refusal is the error for new commands, and is nil while this server leads. term is the last term in which it led.
	refusal   error
	term, seq uint64
	// pending has the commands of that term that have not run yet, in order. sent is how many of them have been
	// submitted.
	pending []*proposal
	sent    int
	// unanswered counts the submissions that Afloat has yet to answer.
	unanswered int
	// sending means that some goroutine is submitting. stalled means that a command was skipped or refused, so nothing
	// more is submitted until all outstanding submissions have been answered.
	sending, stalled bool
}

type proposal struct {
	future
	seq     uint64
	encoded []byte
	// cost is the command's share of the window.
	cost int64
}

func newPipeline(submit func(afloat.Request, func(afloat.Result, error))) *pipeline {
	return &pipeline{submit: submit, window: semaphore.NewWeighted(windowBytes), refusal: raft.ErrNotLeader}
}

// add queues a command, and returns its future. If c.term is not 0, the command is accepted only while this server
// leads in that term.
func (l *pipeline) add(c command, timeout time.Duration) *future {
	cost := int64(max(c.size(), leastCost))
	if !l.window.TryAcquire(cost) {
		ctx, cancel := within(context.Background(), timeout)
		defer cancel()
		if l.window.Acquire(ctx, cost) != nil {
			return finished(raft.ErrEnqueueTimeout)
		}
	}
	return l.queue(c, cost)
}

// alone waits until no command is under way, and calls steps. Until that returns, only its own commands are accepted.
func (l *pipeline) alone(steps func(add func(command) *future) error) error {
	if err := l.window.Acquire(context.Background(), windowBytes); err != nil {
		return err
	}
	defer l.window.Release(windowBytes)
	return steps(func(c command) *future { return l.queue(c, 0) })
}

// queue is add for a command that has its share of the window.
func (l *pipeline) queue(c command, cost int64) *future {
	p := newProposal(c, cost)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accept(p, c.term)
	l.send()
	return &p.future
}

// open queues a barrier without blocking. A leader calls it before it shows itself as one, so that the barrier comes
// before the program's first command. A program may wait for its FSM to reach CommitIndex, and no FSM gets a barrier.
func (l *pipeline) open() *future {
	p := newProposal(command{op: opBarrier}, 0)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accept(p, 0)
	go func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.send()
	}()
	return &p.future
}

func newProposal(c command, cost int64) *proposal {
	c.unixNanos = time.Now().UnixNano()
	return &proposal{future: future{done: make(chan struct{})}, encoded: c.encode(), cost: cost}
}

// accept gives a command its number, or refuses it. The caller holds l.mu.
func (l *pipeline) accept(p *proposal, term uint64) {
	switch {
	case l.refusal != nil:
		l.end(p, l.refusal)
	case term != 0 && term != l.term:
		l.end(p, raft.ErrNotLeader)
	default:
		l.seq++
		p.seq = l.seq
		number(p.encoded, l.term, p.seq)
		l.pending = append(l.pending, p)
	}
}

// within is context.WithTimeout, but takes 0 for no limit.
func within(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout <= 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

// send submits the pending commands in order. The caller holds l.mu. send releases it during each submission, since
// Afloat may answer at once.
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

// answered handles Afloat's answer to one submission. On a leader, the FSM has run the command by then, unless it was
// skipped or refused. So a command that is still pending must be resent.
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

// outcome is the index and the FSM's response of a command that has run.
type outcome struct {
	term, seq, index uint64
	response         any
}

// applied finishes the futures of some commands that have run. term, unless 0, is that of the last entry that the
// machine has applied.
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

// lead makes the pipeline accept commands, in a term in which this server leads.
func (l *pipeline) lead(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if errors.Is(l.refusal, raft.ErrRaftShutdown) {
		return
	}
	l.failAll(raft.ErrLeadershipLost)
	l.refusal, l.term = nil, term
}

// follow makes the pipeline refuse new commands. Those under way wait for patience, in which the next leader's log may
// show whether they ran. After that they fail with raft.ErrLeadershipLost.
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

// loseTrack fails the commands under way if a snapshot that is being restored may include them, so that their outcome
// cannot be known. term is that of the snapshot's last command.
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
	l.window.Release(p.cost)
	p.finish(err)
}

package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/runs"
	"github.com/afloat-raft/afloat/internal/wire"
)

// A host that has rebooted needs an answer from nearly every other (see package runs), and after a blackout all need that at once.
// So each gives its question to a few relays. A relay opens one line to each host, asks it for many askers at a time, and passes the
// answers back. A relayed answer is what a handshake would have shown: the host reads its notes after the asker's question has
// reached the relay, and gives none if its store is not accepted, or if it has banned the asker.

// question is one start's, at a relay.
type question struct {
	asker backend.HostID
	// number rises with each question that the relay takes.
	number uint64
	// answers have yet to be passed back. The relay's lock guards them, and ready has an item when there may be some.
	answers []runs.HostAnswer
	ready   chan struct{}
}

// relay has the questions that this host is asking for others.
type relay struct {
	mu sync.Mutex
	// open is in the order of their numbers, of which last is the highest so far.
	open []*question
	last uint64
	// taken, unless nil, is closed when the next question is taken.
	taken chan struct{}
	// asking has the hosts for which askFor is running. Each has a channel that gets an item when that host is seen to be up.
	asking map[backend.HostID]chan struct{}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// AskThrough gives the question of this start to a relay, which may be this host, and passes the known hosts' answers to take.
// It returns when ctx ends, or the line fails. If an answer shows this store to be old, [Options.Behind] has returned before it is passed on.
func (t *Transport) AskThrough(ctx context.Context, relay backend.HostID, take func([]runs.HostAnswer)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	check := func(answers []runs.HostAnswer) {
		answers = slices.DeleteFunc(answers, func(a runs.HostAnswer) bool { return t.Address(a.Host) == "" })
		for _, a := range answers {
			if t.opts.Notebook.IsBehind(a.Notes) {
				t.opts.Behind(a.Host, a.Notes)
			}
		}
		take(answers)
	}
	if relay == t.opts.Host {
		t.relayFor(ctx, relay, check)
		return
	}
	c, err := t.openLine(ctx, relay, t.limits.dialTimeout)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { c.close(errShut) })
	if !c.hello.Unaccepted {
		check([]runs.HostAnswer{{Host: relay, Answer: answerOf(c.hello)}})
	}
	c.writeLineFrame(wire.LineFrame{Kind: wire.LineQuestion})
	for {
		f, err := wire.ReadLineFrame(c.stream)
		if err != nil || f.Kind != wire.LineAnswers {
			return
		}
		check(f.Answers)
	}
}

// serveQuestion relays for the dialler of a line, until that closes.
func (t *Transport) serveQuestion(asker backend.HostID, c *conn) {
	ctx, cancel := t.whileSilent(t.ctx, c)
	defer cancel()
	t.relayFor(ctx, asker, func(answers []runs.HostAnswer) {
		for some := range slices.Chunk(answers, wire.MaxLineItems) {
			c.writeLineFrame(wire.LineFrame{Kind: wire.LineAnswers, Answers: some})
		}
	})
}

// relayFor passes each known host's answer for an asker to pass, at most once, until ctx ends.
func (t *Transport) relayFor(ctx context.Context, asker backend.HostID, pass func([]runs.HostAnswer)) {
	r, q := &t.relay, t.takeQuestion(asker)
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.open = slices.DeleteFunc(r.open, func(other *question) bool { return other == q })
	}()
	for await(ctx, q.ready) && await(ctx, time.After(t.limits.relayPause)) {
		r.mu.Lock()
		answers := q.answers
		q.answers = nil
		r.mu.Unlock()
		pass(answers)
	}
}

func (t *Transport) takeQuestion(asker backend.HostID) *question {
	r, known := &t.relay, t.Known()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last++
	q := &question{asker: asker, number: r.last, ready: make(chan struct{}, 1)}
	r.open = append(r.open, q)
	if r.taken != nil {
		close(r.taken)
		r.taken = nil
	}
	for _, host := range known {
		if r.asking[host] == nil {
			isUp := make(chan struct{}, 1)
			r.asking[host] = isUp
			go t.askFor(host, isUp) // Like a start's own questions, it ends soon after Close.
		}
	}
	signal(r.asking[asker])
	return q
}

// after returns some of the open questions whose numbers are above one. If there are none, it returns what to wait for.
func (r *relay) after(number uint64) ([]*question, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, _ := slices.BinarySearchFunc(r.open, number+1, func(q *question, n uint64) int { return cmp.Compare(q.number, n) })
	if r.taken == nil {
		r.taken = make(chan struct{})
	}
	return slices.Clone(r.open[i:min(len(r.open), i+wire.MaxLineItems)]), r.taken
}

// stopAsking reports whether askFor may end for a host, since no question is open whose number is above one.
func (r *relay) stopAsking(host backend.HostID, number uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	done := len(r.open) == 0 || r.open[len(r.open)-1].number <= number
	if done {
		delete(r.asking, host)
	}
	return done
}

// askFor puts each question to one host, until none has come for a while.
func (t *Transport) askFor(host backend.HostID, isUp <-chan struct{}) {
	line := relayLine{t: t, host: host}
	defer line.close()
	for asked := uint64(0); t.ctx.Err() == nil; {
		questions, taken := t.relay.after(asked)
		switch {
		case len(questions) == 0:
			if !awaitWithin(t.ctx, taken, t.limits.relayLinger) && t.relay.stopAsking(host, asked) {
				return
			}
		case line.ask(questions):
			asked = questions[len(questions)-1].number
		default:
			line.close()
			awaitWithin(t.ctx, isUp, t.limits.tellInterval)
		}
		await(t.ctx, time.After(t.limits.relayPause))
	}
}

// relayLine is a relay's line to one host. It is opened when it is needed.
type relayLine struct {
	t    *Transport
	host backend.HostID
	c    *conn
}

func (l *relayLine) close() {
	if l.c != nil {
		l.c.close(errIdle)
		l.c = nil
	}
}

// ask gives some questions the host's answers. It reports false if the host should be asked again.
func (l *relayLine) ask(questions []*question) bool {
	t := l.t
	if l.c == nil {
		var err error
		if l.c, err = t.openLine(t.ctx, l.host, t.limits.dialTimeout); err != nil {
			return errors.Is(err, errNoLines) || errors.Is(err, errNoAddress) // The askers will try it themselves.
		}
	}
	c := l.c
	ctx, cancel := context.WithTimeout(t.ctx, t.limits.acceptTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { c.close(ctx.Err()) })()
	ask := wire.LineFrame{Kind: wire.LineAskers}
	for _, q := range questions {
		ask.Askers = append(ask.Askers, q.asker)
	}
	c.writeLineFrame(ask)
	reply, err := wire.ReadLineFrame(c.stream)
	if err != nil || reply.Kind != wire.LineAnswers {
		return false
	}
	t.relay.mu.Lock()
	defer t.relay.mu.Unlock()
	for _, q := range questions { // The answers are in the same order.
		if len(reply.Answers) > 0 && reply.Answers[0].Host == q.asker {
			q.answers = append(q.answers, runs.HostAnswer{Host: l.host, Answer: reply.Answers[0].Answer})
			reply.Answers = reply.Answers[1:]
			signal(q.ready)
		}
	}
	return true
}

// answerAskers replies to a relay.
func (t *Transport) answerAskers(c *conn, askers []backend.HostID) error {
	reply, hosts := wire.LineFrame{Kind: wire.LineAnswers}, t.everKnown()
	for _, asker := range askers {
		if p := t.peer(asker); asker != t.opts.Host && (p == nil || !p.isClosed()) {
			reply.Answers = append(reply.Answers, runs.HostAnswer{Host: asker, Answer: runs.Answer{Notes: t.opts.Notebook.NotesOf(asker), Hosts: hosts}})
		}
	}
	if t.opts.Accepted != nil && !t.opts.Accepted() {
		return errUnaccepted
	}
	c.writeLineFrame(reply)
	return nil
}

// awaitWithin is await with a limit.
func awaitWithin(ctx context.Context, c <-chan struct{}, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return await(ctx, c)
}

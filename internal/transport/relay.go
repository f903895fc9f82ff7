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

// A host that has rebooted must ask nearly every other host whether its store is an old copy (see package runs). After
// a blackout all hosts need to ask at once, which would take a connection between every pair. So each gives its
// question to a few hosts, the relays. A relay opens one side connection (keepers.go) to each host, asks it on behalf
// of many askers at a time, and passes the answers back.
//
// A relayed answer is as good as a handshake. The answering host reads its records of the asker's store after the
// question has reached the relay. It gives no answer if no operator has confirmed its own store to be on the real
// volume, or if it has banned the asker.

// question is a starting host's request that this host ask the fleet, on its behalf, whether its store is an old copy.
type question struct {
	asker backend.HostID
	// number rises with each question that the relay takes.
	number uint64
	// answers have yet to be passed back to the asker. relay.mu guards them. ready is signalled when there may be some.
	answers []runs.HostAnswer
	ready   chan struct{}
}

// relay has the questions that this host is putting to the fleet for starting hosts, which need to know whether their
// stores are old copies.
type relay struct {
	mu sync.Mutex
	// open has the questions whose askers still wait, sorted by number. last is the highest number so far.
	open []*question
	last uint64
	// taken, unless nil, is closed when the next question is taken.
	taken chan struct{}
	// asking has the hosts for which askFor is running. Each host's channel is signalled when that host is seen to be
	// up.
	asking map[backend.HostID]chan struct{}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// AskThrough has the host relay ask all known hosts whether this store is an old copy, and passes their answers to
// take. relay may be this host. AskThrough returns when ctx ends, or the connection to relay fails. If an answer shows
// the store to be old, [Options.Behind] has returned before take gets that answer.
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

// serveQuestion asks all known hosts whether asker's store is an old copy, and sends their answers back on c, until c
// closes.
func (t *Transport) serveQuestion(asker backend.HostID, c *conn) {
	ctx, cancel := t.whileSilent(t.ctx, c)
	defer cancel()
	t.relayFor(ctx, asker, func(answers []runs.HostAnswer) {
		for some := range slices.Chunk(answers, wire.MaxLineItems) {
			c.writeLineFrame(wire.LineFrame{Kind: wire.LineAnswers, Answers: some})
		}
	})
}

// relayFor asks every known host whether asker's store is an old copy, and calls pass with the answers as they come,
// until ctx ends. Each host's answer is passed at most once.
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

// after returns a frame's worth of the open questions with higher numbers than the given one, and a channel that is
// closed when the next question arrives.
func (r *relay) after(number uint64) ([]*question, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, _ := slices.BinarySearchFunc(r.open, number+1, func(q *question, n uint64) int { return cmp.Compare(q.number, n) })
	if r.taken == nil {
		r.taken = make(chan struct{})
	}
	return slices.Clone(r.open[i:min(len(r.open), i+wire.MaxLineItems)]), r.taken
}

// stopAsking reports whether askFor may exit for a host, because no open question has a higher number than the given
// one. If so, it removes the host from r.asking.
func (r *relay) stopAsking(host backend.HostID, number uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	done := len(r.open) == 0 || r.open[len(r.open)-1].number <= number
	if done {
		delete(r.asking, host)
	}
	return done
}

// askFor asks one host about the stores of all starting hosts that are waiting for answers. It exits once no new
// question has come for relayLinger.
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

// relayLine is the connection over which this host asks one host about the stores of starting hosts. It is opened when
// it is needed.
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

// ask puts some questions to the host, and adds its answers to them. It returns false if the questions should be put
// again later.
func (l *relayLine) ask(questions []*question) bool {
	t := l.t
	if l.c == nil {
		var err error
		if l.c, err = t.openLine(t.ctx, l.host, t.limits.dialTimeout); err != nil {
			return errors.Is(err, errNoLines) || errors.Is(err, errNoAddress) // The askers will try it themselves.
		}
	}
	c := l.c
	ctx, cancel := t.withPatience(t.limits.acceptTimeout)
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

// answerAskers sends the watermarks that this host has recorded of the askers' stores to the host that is asking on
// their behalf.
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

// awaitWithin is await with a timeout.
func awaitWithin(ctx context.Context, c <-chan struct{}, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return await(ctx, c)
}

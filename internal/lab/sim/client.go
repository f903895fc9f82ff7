package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
)

const (
	maxAttempts = 4
	// maxOpenReads bounds the reads in flight, since Porcupine tries their subsets.
	maxOpenReads = 12
)

// clients has every request that was sent to the cluster.
type clients struct {
	operations []*operation
	attempts   []*attempt // of writes, by the number in their command
	openReads  int
	// moment orders calls and answers more finely than the clock does.
	moment int64
}

// operation is a write or a read, as its client sees it.
type operation struct {
	group   *group
	key     byte
	write   bool
	value   uint64 // that no other write has
	request replica.Request
	session *session
	tries   int
	// These say how the write's request id is misused: its After is ahead of the group's log, or it is the id of
	// another write.
	afterAhead, borrowsID bool
	// padding is the least that its command is padded by.
	padding int
	// insistOn, unless nil, is the host through which the write is retried, any number of times, until insistUntil.
	insistOn    *host
	insistUntil time.Duration
	attempt     *attempt

	calledAt, answeredAt int64
	ended                bool
	answerTime           time.Duration // by the clock
	err                  error         // of the last attempt
	// output is the register's value before a write, or at a read.
	output    uint64
	appliedAt uint64
}

// attempt is the write whose number a command carries. It covers all tries of that write, since they must carry the
// same bytes.
type attempt struct {
	*operation
	number uint64
	// padding is how many zeros follow the number in the command.
	padding int
	// mayRun counts the tries that were not refused. At 0, the write must not be applied.
	mayRun int
	// notApplied means that the client was told that the write will never be applied.
	notApplied bool
}

// session is a client that gives its writes ids, and has many in flight.
type session struct {
	seq, after uint64
	open       []uint64
}

func (c *clients) stamp() int64 {
	c.moment++
	return c.moment
}

// request sends a random request to a random replica.
func (w *world) request() {
	g := pick(w, w.groups...)
	if w.openReads < maxOpenReads && w.chance(0.4) {
		w.read(g, g.anyHost())
		return
	}
	r := replica.Request{Frees: w.chance(0.1)}
	if w.raised || w.chance(0.1) {
		r.Level, r.Compress = pick(w, 0, 1, 1, w.newest().appLevel), w.chance(0.2)
	}
	op := w.newWrite(g, r, w.chance(0.5))
	if w.chance(w.misuseRate) {
		w.misuseID(op)
	}
	w.try(op, g.anyHost())
}

// misuseID gives a write an After that the group has not reached, or else the id of a recent write.
func (w *world) misuseID(op *operation) {
	if op.session != nil {
		op.request.ID.After = op.group.commit() + 1 + w.random.Uint64N(pick[uint64](w, 3, 30))
		op.afterAhead = true
		return
	}
	earlier := w.operations[max(0, len(w.operations)-2-w.random.IntN(8))]
	if earlier.group == op.group && earlier.session != nil {
		op.request.ID, op.afterAhead = earlier.request.ID, earlier.afterAhead
		op.borrowsID = true
	}
}

// anyHost returns the leader or a member. Now and then it returns any host, which may wrongly believe that it is a
// member.
func (g *group) anyHost() *host {
	w := g.world
	if p := g.leader(); p != nil && w.chance(0.3) {
		return p.host
	}
	if w.chance(0.15) {
		return pick(w, w.hosts...).anyMachine()
	}
	return w.host(pick(w, g.head().members...).Host).anyMachine()
}

func (w *world) begin(g *group) *operation {
	op := &operation{group: g, key: byte(w.random.IntN(keys)), calledAt: w.stamp()}
	w.operations = append(w.operations, op)
	return op
}

func (w *world) write(g *group, h *host, r replica.Request, withID bool) *operation {
	op := w.newWrite(g, r, withID)
	w.try(op, h)
	return op
}

func (w *world) newWrite(g *group, r replica.Request, withID bool) *operation {
	op := w.begin(g)
	op.write, op.value, op.request = true, uint64(len(w.operations)), r
	if withID {
		client := w.random.IntN(len(g.sessions))
		s := &g.sessions[client]
		s.seq++
		s.open = append(s.open, s.seq)
		op.session, op.request.ID = s, replica.RequestID{Client: uint64(client + 1), Seq: s.seq, After: s.after}
	}
	return op
}

// try makes one attempt at a write.
func (w *world) try(op *operation, h *host) {
	op.tries++
	if op.attempt == nil {
		op.attempt = &attempt{operation: op, number: uint64(len(w.attempts)), padding: max(op.padding, pick(w, 0, 0, 40, 300))}
		w.attempts = append(w.attempts, op.attempt)
	}
	p, a, r := h.running, op.attempt, op.request
	a.mayRun++
	if p == nil {
		w.attemptEnded(a, replica.Result{}, replica.OfOneAttempt(replica.ErrStopped))
		return
	}
	r.Command = append(binary.LittleEndian.AppendUint64(nil, a.number), make([]byte, a.padding)...)
	if op.session != nil {
		r.ID.Done = op.session.open[0]
		if op.tries < maxAttempts && w.chance(0.1) { // an impatient client
			w.retry(op)
		}
	}
	needs := backend.Level{Protocol: 1, App: r.Level}
	if r.Compress {
		needs.Protocol = 2
	}
	active, leading := op.group.head().active.Covers(needs), op.group.leader() == p
	proposal, err := replica.NewProposal(op.group.id, r, p.expect("a write", func(result replica.Result, err error) {
		if w.Trace != nil {
			p.tracef("answers write %d of group %d, attempt %d: index %d, %v", op.value, op.group.id, binary.LittleEndian.Uint64(r.Command), result.Index, err)
		}
		if active && errors.Is(err, replica.ErrLevel) {
			w.fail("host %d refused write %d for a level that was active when it was sent", p.id, op.value)
		}
		if err == nil && !leading {
			w.reach("write through a follower")
		}
		w.attemptEnded(a, result, err)
	}))
	if err != nil {
		w.fail("a sound request was refused: %v", err)
	}
	p.enqueue(func() { p.shard.Propose(proposal) })
}

func (w *world) retry(op *operation) {
	w.inStorm(w.between(ms, w.electionTimeout), func() {
		if !op.ended {
			w.try(op, op.group.anyHost())
		}
	})
}

func (w *world) attemptEnded(a *attempt, result replica.Result, err error) {
	op := a.operation
	refused, notApplied := errors.Is(err, replica.ErrRefused), errors.Is(err, replica.ErrNotApplied)
	op.err = err
	a.mayRun -= count(refused)
	a.notApplied = a.notApplied || notApplied
	switch {
	case err == nil || errors.Is(err, replica.ErrResultLost):
		w.acknowledge(a, result, err == nil)
	case notApplied == errors.Is(err, replica.ErrUnknown):
		w.fail("an error must say either not applied or unknown: %v", err)
	case op.appliedAt != 0 && (a.mayRun == 0 || a.notApplied):
		w.fail("write %d was applied, and is reported not to be: %v", op.value, err)
	case errors.Is(err, replica.ErrIDReused):
		if other := op.group.ranUnder[[2]uint64{op.request.ID.Client, op.request.ID.Seq}]; other == nil || other == a {
			w.fail("write %d was told that its id had been used, and no other write was applied under it", op.value)
		}
		w.reach("reused id is refused")
	case errors.Is(err, replica.ErrInvalid) && op.afterAhead:
		w.reach("After in the future is refused")
	case errors.Is(err, replica.ErrTooOld) && op.borrowsID: // its client has said that it is done with that id
	case errors.Is(err, replica.ErrTooOld) && op.group.mayHaveForgotten():
		w.reach("request is older than the session table")
		if op.session != nil {
			op.session.after = op.group.commit()
		}
	case errors.Is(err, replica.ErrInvalid) || (errors.Is(err, replica.ErrTooOld) && !op.ended):
		w.fail("write %d was sound, and was refused: %v", op.value, err)
	case errors.Is(err, replica.ErrLevel):
		w.reach("write refused below its level")
	case errors.Is(err, replica.ErrBusy):
		w.reach("write refused as overload")
	case errors.Is(err, replica.ErrDiskFull):
		w.reach("write refused for a full disk")
	case !refused:
		w.reach("write with an unknown outcome")
	}
	if op.answeredAt == 0 && w.now < op.insistUntil && !errors.Is(err, replica.ErrTooOld) {
		w.after(w.electionTimeout/50, func() { w.try(op, op.insistOn) })
		return
	}
	if op.answeredAt == 0 && op.tries < maxAttempts && op.session != nil && w.stormy {
		w.retry(op)
		return
	}
	if op.ended = true; op.session != nil {
		op.session.open = slices.DeleteFunc(op.session.open, func(seq uint64) bool { return seq == op.request.ID.Seq })
	}
}

func (w *world) acknowledge(a *attempt, result replica.Result, hasOutput bool) {
	op := a.operation
	op.group.checkRecorded()
	switch {
	case op.appliedAt == 0 || result.Index < op.appliedAt || result.Index > op.group.commit():
		w.fail("write %d was acknowledged at %d, and applied at %d", op.value, result.Index, op.appliedAt)
	case hasOutput && binary.LittleEndian.Uint64(result.Data) != op.output:
		w.fail("write %d was given another's result", op.value)
	case !hasOutput:
		w.reach("retry finds its result dropped")
	case result.Index > op.appliedAt:
		w.reach("retry is answered without running again")
	}
	w.reach("write acknowledged")
	if op.answeredAt == 0 {
		op.answeredAt, op.answerTime = w.stamp(), w.now
	}
	if op.session != nil {
		op.session.after = max(op.session.after, result.Index)
	}
}

func (w *world) read(g *group, h *host) *operation {
	op, p := w.begin(g), h.running
	if p == nil {
		op.ended, op.err = true, replica.ErrStopped
		return op
	}
	began, committed, situation := w.now, g.commit(), "read on a follower"
	if g.leader() == p {
		situation = "read on a leader"
	}
	w.openReads++
	done := p.expect("a read", func(result replica.Result, err error) {
		w.openReads--
		if op.ended, op.err = true, err; err != nil {
			return
		}
		if result.Index < committed {
			w.fail("host %d answered a read of group %d at %d, when %d was committed before it", p.id, g.id, result.Index, committed)
		}
		if g.confirmedAt < began && !g.hadSoleVoter {
			w.fail("host %d answered a read of group %d, and no heartbeat was answered after it arrived", p.id, g.id)
		}
		if r := p.stored[g.id]; r.Kind != "" && r.Standing == backend.Stale {
			w.fail("host %d answered a read of group %d, and is stale", p.id, g.id)
		}
		g.checkRecorded()
		op.answeredAt, op.output = w.stamp(), binary.LittleEndian.Uint64(result.Data)
		w.reach(situation)
	})
	p.enqueue(func() { p.shard.Read(replica.Read{Group: g.id, Query: []byte{op.key}, Done: done}) })
	return op
}

// checkHistory has Porcupine check each register. A write without an answer is
// left out if no replica ever applied it, and otherwise may take effect at any later time.
func (w *world) checkHistory() {
	histories := map[*group]*[keys][]porcupine.Operation{}
	for _, op := range w.operations {
		returned := op.answeredAt
		if returned == 0 && op.appliedAt != 0 {
			returned = math.MaxInt64
		}
		if histories[op.group] == nil {
			histories[op.group] = op.group.firstWrites()
		}
		if history := &histories[op.group][op.key]; returned != 0 {
			*history = append(*history, porcupine.Operation{Input: op, Call: op.calledAt, Return: returned})
		}
	}
	for _, g := range slices.Concat(w.histories...) {
		for key := 0; key < keys && histories[g] != nil; key++ {
			if err := linearizable(histories[g][key]); err != nil {
				w.fail("key %d of group %d: %v", key, g.id, err)
			}
		}
	}
}

// firstWrites returns, for each register, a made-up write that precedes all others and gives the register its initial
// value.
func (g *group) firstWrites() *[keys][]porcupine.Operation {
	var writes [keys][]porcupine.Operation
	for key, value := range g.first.Values {
		writes[key] = []porcupine.Operation{{Input: &operation{write: true, value: value}, Call: -2, Return: -1}}
	}
	return &writes
}

var register = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		op, _ := input.(*operation)
		if op.write {
			return state == op.output, op.value
		}
		return state == op.output, state
	},
}

func linearizable(history []porcupine.Operation) error {
	if len(history) == 0 {
		return nil
	}
	// A checker that gives up has shown nothing.
	if verdict := porcupine.CheckOperationsTimeout(register, history, 5*time.Minute); verdict != porcupine.Ok {
		return fmt.Errorf("Porcupine's verdict on its %d operations is %q", len(history), verdict) //nolint:staticcheck // a name
	}
	return nil
}

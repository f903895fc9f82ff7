package kit

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/route"
)

// A log entry costs far more than running a command, so clients batch commands. Once a client has a few writes to a
// group under way, its further commands collect in a pack, which is sent as one entry when one of those writes ends. No
// command waits for a timer, and a command for an idle group is sent alone.

const (
	// writesUnderWay is the number of a client's writes in flight to one group at which further commands begin to
	// collect in a batch.
	writesUnderWay = 2
	// A batch of commands that reaches packCommands or packBytes is sent at once. A command that is larger than
	// packBytes is sent alone.
	packCommands, packBytes = 256, 64 << 10
)

// laneID is what commands must have in common to be batched into one log entry.
type laneID struct {
	group afloat.GroupID
	level uint16
	// indexed means that the callers need the entry's index.
	indexed bool
}

// lane batches a client's commands to one group.
type lane struct {
	laneID
	client *Client
	slots  route.Map

	mu sync.Mutex
	// underWay counts the writes in flight, and packsUnderWay those among them that are batches of commands.
	underWay, packsUnderWay int
	// open is the batch that is collecting commands, or nil. While there is one, some write is in flight, whose end
	// will send it.
	open *pack
}

// pack is a batch of commands that is sent as one entry. Until it is sent, the mutex of the [lane] that collects it
// guards it.
type pack struct {
	// commands has nil in place of a command whose caller gave up before the pack was sent.
	commands [][]byte
	bytes    int
	// generation is that of the oldest moves by which any of the commands was routed.
	generation uint64
	// waiting counts the callers that have not given up. The last one to give up calls cancel, which is nil until the
	// pack is sent.
	waiting int
	cancel  context.CancelFunc

	// The remaining fields are set before answered is closed.
	answered chan struct{}
	answers  [][]byte
	index    uint64
	err      error
}

func (c *Client) laneTo(id laneID, slots route.Map) *lane {
	found, known := c.lanes.Load(id)
	if !known {
		found, _ = c.lanes.LoadOrStore(id, &lane{laneID: id, client: c, slots: slots})
	}
	return found.(*lane) //nolint:forcetypeassert // nothing else is put there
}

// write commits a command's entry, by itself or in a batch, and returns that command's answer. generation is that of
// the moves by which the command was routed.
func (l *lane) write(ctx context.Context, command []byte, generation uint64) (afloat.Result, error) {
	if len(command) > packBytes { // It takes no turn, or large commands could keep the batch waiting for ever.
		return l.send(ctx, command, generation)
	}
	p, place := l.join(command, generation)
	if p == nil {
		defer l.ended(0)
		return l.send(ctx, command, generation)
	}
	select {
	case <-p.answered:
	case <-ctx.Done():
		return afloat.Result{}, fmt.Errorf("group %d: %w: %w", l.group, ctx.Err(), l.leave(p, place))
	}
	switch {
	case errors.Is(p.err, afloat.ErrInvalid): // The fault may be another command's.
		return l.send(ctx, command, generation)
	case p.err != nil:
		return afloat.Result{}, p.err
	}
	return afloat.Result{Data: p.answers[place], Index: p.index}, nil
}

func (l *lane) send(ctx context.Context, entry []byte, generation uint64) (afloat.Result, error) {
	req := afloat.Request{Command: entry, Level: l.level, Timed: true}
	return unlessMoved(ctx, l.client, l.slots, destination{l.group, generation}, func(ctx context.Context) (res afloat.Result, err error) {
		for l.indexed {
			// The request id only serves to get the index. The commands have ids of their own, so they can be sent again.
			if res, err = l.client.groups.Do(ctx, l.group, req); !errors.Is(err, afloat.ErrResultLost) && !errors.Is(err, afloat.ErrTooOld) {
				return res, err
			}
		}
		res.Data, err = l.client.groups.Write(ctx, l.group, req)
		return res, err
	})
}

// join adds a command to the batch that is collecting, and returns the batch and the command's place in it. If it
// returns nil instead, the caller must send the command itself, and then call l.ended.
func (l *lane) join(command []byte, generation uint64) (_ *pack, place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hasRoom() {
		l.underWay++
		return nil, 0
	}
	if l.open == nil {
		l.open = &pack{commands: make([][]byte, 0, 32), answered: make(chan struct{}), generation: generation}
	}
	p := l.open
	p.generation = min(p.generation, generation)
	p.commands, p.bytes, p.waiting = append(p.commands, command), p.bytes+len(command), p.waiting+1
	if len(p.commands) == packCommands || p.bytes >= packBytes {
		l.sendOpen()
	}
	return p, len(p.commands) - 1
}

// leave withdraws a caller that has given up. It returns ErrNotApplied if the caller's command was not sent, and
// otherwise ErrUnknown.
func (l *lane) leave(p *pack, place int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.waiting--; p == l.open {
		if p.commands[place] = nil; p.waiting == 0 {
			l.open = nil
		}
		return afloat.ErrNotApplied
	}
	if p.waiting == 0 {
		p.cancel()
	}
	return afloat.ErrUnknown
}

// hasRoom reports whether another write may be sent to the group now. Once the client is busy enough to batch commands,
// it sends one batch at a time, so that each collects more.
func (l *lane) hasRoom() bool { return l.underWay < writesUnderWay && l.packsUnderWay == 0 }

func (l *lane) ended(packs int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.underWay, l.packsUnderWay = l.underWay-1, l.packsUnderWay-packs; l.open != nil && l.hasRoom() {
		l.sendOpen()
	}
}

func (l *lane) sendOpen() {
	p := l.open
	ctx, cancel := context.WithCancel(context.Background())
	l.open, l.underWay, l.packsUnderWay, p.cancel = nil, l.underWay+1, l.packsUnderWay+1, cancel
	go func() {
		defer cancel()
		res, err := l.send(ctx, state.Pack(l.slots, p.commands), p.generation)
		l.ended(1)
		if p.index, p.err = res.Index, err; err == nil {
			p.answers, p.err = state.AnswersIn(res.Data, len(p.commands))
		}
		close(p.answered)
	}()
}

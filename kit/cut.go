package kit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
)

// ErrCutLost means that a group no longer has its state at a consistent cut, as when all of its replicas have
// restarted. Begin again with a new cut.
var ErrCutLost = errors.New("the cut is lost")

// releaseTime is how long [Cut.Close] tries to release the snapshot on the hosts.
const releaseTime = 5 * time.Second

// Cut is a consistent snapshot of all keys, across groups. Every message that was sent before the cut has either
// arrived before it or is in flight, and no message that was sent after it has arrived. Read it with [Value.Scan],
// [Table.Scan] and [Message.InFlight], and follow later events with [Feed.Seek]. It is safe for concurrent use.
type Cut struct {
	client *Client
	slots  route.Map
	number uint64
	// layout has each group's state of slot moves at the consistent cut. holders has, for each slot, the group that
	// holds its rows at the cut.
	layout  move.Layout
	holders [route.Slots]afloat.GroupID
}

// Cut takes a cut that includes every command that was answered before the call. Writes and moves of slots go on
// meanwhile, and cuts may overlap each other and backups. It needs every group, and waits for one that is down, so
// give ctx a deadline. It fails with [move.ErrClosed] while some slots await `afloat group reopen` after a forced
// recovery.
//
// Close the cut when you have read it. Until then, for at most a day, the hosts also keep the old value of each
// changed row on disk.
func (c *Client) Cut(ctx context.Context) (*Cut, error) {
	slots, err := c.groups.Map(ctx)
	if err != nil {
		return nil, err
	}
	cut := &Cut{client: c, slots: slots}
	if err = cut.begin(ctx); err != nil {
		return nil, fmt.Errorf("take a cut: %w", err)
	}
	if cut.layout, err = (move.Operator{Groups: groupsAtCut{movingGroups{c.groups}, cut}, Founded: slots.Founded, Patient: true}).Survey(ctx); err == nil {
		err = cut.findHolders()
	}
	if err != nil {
		_ = cut.Close() // The cause says more.
		return nil, fmt.Errorf("take a cut: %w", err)
	}
	return cut, nil
}

// begin gives the cut its number. If ctx ends first, the request goes on for a while, so that a cut which it has begun
// can be released. Otherwise it would stay open, and push out one that somebody is reading.
func (c *Cut) begin(ctx context.Context) error {
	lingering, stop := context.WithCancel(context.WithoutCancel(ctx))
	outcome := make(chan error)
	go func() {
		defer stop()
		// Do adds a request id, so that a retry does not begin a second cut.
		begun, err := c.client.groups.Do(lingering, 1, afloat.Request{Command: state.NewCut(c.slots), Timed: true, Frees: true})
		c.number, err = state.Passed(begun.Data, err)
		select {
		case outcome <- err:
		case <-ctx.Done():
			if err == nil {
				_ = c.Close() // Nobody is left to hear of a failure.
			}
		}
	}()
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		time.AfterFunc(releaseTime, stop)
		return fmt.Errorf("group 1 has not answered: %w", ctx.Err())
	}
}

// groupsAtCut lets [move.Operator.Survey] see the groups as they are at a consistent cut. Its State has the group
// capture the cut first, and then reads from that capture.
type groupsAtCut struct {
	movingGroups
	cut *Cut
}

func (g groupsAtCut) State(ctx context.Context, group afloat.GroupID) ([]byte, error) {
	if _, err := state.Outcome(g.Write(ctx, group, afloat.Request{Command: state.Cut(g.cut.slots, g.cut.number), Frees: true})); err != nil {
		return nil, err
	}
	return state.Outcome(g.cut.readUnchecked(ctx, group, state.MovesAt(g.cut.slots, g.cut.number)))
}

// findHolders fills in c.holders. A slot is normally held by its owner. In the middle of a move, the giving group may
// have given a slot up before the receiving group owns it. The receiving group's copy then has all of the slot's rows,
// because a consistent cut that includes a step of a move also includes the steps that caused it.
func (c *Cut) findHolders() error {
	for group, s := range c.layout {
		held := s.Owned
		if giver := c.layout[s.In.From]; s.In.Sealed && giver.Out.Phase == move.Given && giver.Out.To == group && giver.Attempt == s.In.Attempt {
			held = route.With(held, s.In.Slots)
		}
		if s.InDoubt || len(s.Closed) > 0 || s.HoldsMessages {
			return fmt.Errorf("group %d: %w", group, move.ErrClosed)
		}
		for _, slots := range held {
			for slot := slots.First; slot <= slots.Last; slot++ {
				if other := c.holders[slot]; other != 0 {
					return fmt.Errorf("groups %d and %d both have slot %d: %w", other, group, slot, move.ErrClosed)
				}
				c.holders[slot] = group
			}
		}
	}
	if slot := slices.Index(c.holders[:], 0); slot >= 0 {
		return fmt.Errorf("no group has slot %d: %w", slot, move.ErrClosed)
	}
	return nil
}

// Close releases the consistent cut on the hosts. If that fails, they release it after a day.
func (c *Cut) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTime)
	defer cancel()
	// A group that was added since the consistent cut may have captured it too. All groups are called concurrently, so
	// that one that is down does not keep the others from releasing the cut.
	all, _ := c.client.groups.Groups(ctx)
	all = slices.AppendSeq(all, maps.Keys(c.layout))
	slices.Sort(all)
	all = slices.Compact(all)
	errs := make([]error, len(all))
	var releasing sync.WaitGroup
	for i, group := range all {
		releasing.Go(func() {
			_, errs[i] = state.Outcome(c.client.groups.Write(ctx, group, afloat.Request{Command: state.Release(c.slots, c.number), Frees: true}))
		})
	}
	releasing.Wait()
	return errors.Join(errs...)
}

// read runs a query on a group's state at the cut.
//
// A group that has lost the cut in a forced recovery takes its next capture to be of that cut too. So read then checks
// that the capture is still from the same history of the group.
func (c *Cut) read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	result, err := c.readUnchecked(ctx, group, query)
	if err != nil {
		return nil, err
	}
	encoded, err := state.Outcome(c.readUnchecked(ctx, group, state.MovesAt(c.slots, c.number)))
	if err != nil {
		return nil, err
	}
	now, err := move.Decode(encoded)
	if err == nil && now.Recovery != c.layout[group].Recovery {
		err = fmt.Errorf("%w: the group has been recovered by force", ErrCutLost)
	}
	return result, err
}

func (c *Cut) readUnchecked(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	result, err := c.client.groups.Read(ctx, group, query)
	if err != nil && strings.Contains(err.Error(), state.ErrNoCapture.Error()) { // Only the text of a query's error comes from another host.
		err = fmt.Errorf("%w: %w", ErrCutLost, err)
	}
	return result, err
}

// pages reads a paged query from all groups concurrently, and calls visit with one page at a time. It leaves out the
// items of slots that the group does not hold at the consistent cut.
func (c *Cut) pages(ctx context.Context, query func(cursor []byte) []byte, visit func([]state.Item) error) error {
	ctx, stop := context.WithCancel(ctx)
	pages := make(chan []state.Item)
	var readErr error
	go func() {
		defer close(pages)
		readErr = eachGroup(ctx, c.layout, func(ctx context.Context, group afloat.GroupID) error {
			for cursor := []byte(nil); ; {
				items, next, err := state.PageIn(c.read(ctx, group, query(cursor)))
				if err != nil {
					return err
				}
				select {
				case pages <- slices.DeleteFunc(items, func(item state.Item) bool { return c.holders[item.Slot] != group }):
				case <-ctx.Done():
					return ctx.Err()
				}
				if cursor = next; len(next) == 0 {
					return nil
				}
			}
		})
	}()
	defer stop()
	for page := range pages {
		if err := visit(page); err != nil {
			return err
		}
	}
	return readErr
}

// decodeItem decodes a value or a message that was read at a consistent cut. It ignores fields that this build's T
// lacks.
func (c *codec[T]) decodeItem(item state.Item) (T, error) {
	value, err := c.unmarshal(clientDecoder, state.Untraced(item.Payload))
	if err != nil {
		err = fmt.Errorf("this build's %T cannot hold what key %.100q has: %w", value, item.Key, err)
	}
	return value, err
}

// Scan calls visit with every value that the table has at a consistent cut, under any key, until visit fails. The calls
// come one at a time, on the caller's goroutine. Keys come in no particular order, and each key's ids in ascending
// order. Scan retries through elections and restarts, and fails with [ErrCutLost] if no replica of some group has the
// cut.
func (t *Table[V]) Scan(ctx context.Context, cut *Cut, visit func(key, id string, value V) error) error {
	query := func(cursor []byte) []byte { return state.ValuesAt(cut.slots, cut.number, t.name, cursor) }
	return cut.pages(ctx, query, func(page []state.Item) error {
		for _, item := range page {
			value, err := t.values.decodeItem(item)
			if err == nil {
				err = visit(item.Key, item.ID, value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Scan calls visit with the value of every key that has one at a consistent cut, as [Table.Scan] does.
func (x *Value[V]) Scan(ctx context.Context, cut *Cut, visit func(key string, value V) error) error {
	return x.table.Scan(ctx, cut, func(key, _ string, value V) error { return visit(key, value) })
}

// InFlight collects messages from many outboxes up to these bounds, so that it can ask each receiver about many
// messages in one query.
const gatheredMessages, gatheredBytes = 64 << 10, 16 << 20

// InFlight calls visit with every message of this kind that was sent but had not arrived at a consistent cut, in no
// particular order. It otherwise behaves like [Table.Scan].
func (m *Message[M]) InFlight(ctx context.Context, cut *Cut, visit func(to string, message M) error) error {
	var gathered []state.Item
	bytes := 0
	flush := func() error {
		inFlight, err := cut.notArrived(ctx, gathered)
		gathered, bytes = nil, 0
		for i := 0; i < len(inFlight) && err == nil; i++ {
			var message M
			if message, err = m.messages.decodeItem(inFlight[i]); err == nil {
				err = visit(inFlight[i].Key, message)
			}
		}
		return err
	}
	query := func(cursor []byte) []byte { return state.OutboxAt(cut.slots, cut.number, m.name, cursor) }
	err := cut.pages(ctx, query, func(page []state.Item) error {
		for _, item := range page {
			gathered, bytes = append(gathered, item), bytes+len(item.Key)+len(item.Payload)
		}
		if len(gathered) < gatheredMessages && bytes < gatheredBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// notArrived returns those of the messages that their receivers had not run at the consistent cut. A message that has
// run stays in its sender's outbox until the sender hears of that.
func (c *Cut) notArrived(ctx context.Context, messages []state.Item) (inFlight []state.Item, _ error) {
	byReceiver := map[afloat.GroupID][]state.Item{}
	for _, message := range messages {
		receiver := c.holders[route.SlotOf(message.Key)]
		byReceiver[receiver] = append(byReceiver[receiver], message)
	}
	var mu sync.Mutex
	err := eachGroup(ctx, c.layout, func(ctx context.Context, group afloat.GroupID) error {
		asked := byReceiver[group]
		if len(asked) == 0 {
			return nil
		}
		haveRun, err := state.Outcome(c.read(ctx, group, state.HaveRun(c.slots, c.number, asked)))
		mu.Lock()
		defer mu.Unlock()
		for i, hasRun := range haveRun {
			if hasRun == 0 {
				inFlight = append(inFlight, asked[i])
			}
		}
		return err
	})
	return inFlight, err
}

// Seek moves a consumer's cursor to a cut, whether the consumer is new, behind the cut or ahead of it. [Feed.Follow]
// then delivers exactly the events that came after the cut. So a copy of the data that is loaded from the cut, and
// then updated from the feed, misses nothing and counts nothing twice.
//
// No process may follow the feed under that name meanwhile. Seek first and then load. If either fails, begin again
// with a new cut.
func (f *Feed[E]) Seek(ctx context.Context, cut *Cut, consumer string) error {
	return f.eachCursor(ctx, cut.client, consumer, func(ctx context.Context, c *cursor) (err error) {
		var last state.Place
		if _, hadSlots := cut.layout[c.group]; hadSlots {
			if last, err = state.PlaceIn(cut.read(ctx, c.group, state.LastEventAt(cut.slots, cut.number, f.name))); err != nil {
				return err
			}
		}
		if err := c.dropPardon(ctx); err != nil {
			return err
		}
		found, err := state.Number(c.write(ctx, afloat.Request{Command: state.Seek(cut.slots, f.name, consumer, last)}))
		if err == nil && found == 0 {
			err = fmt.Errorf("%w: the group has lost events of it", ErrCutLost)
		}
		return err
	})
}

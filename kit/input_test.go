package kit

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/move"
	"github.com/afloat-raft/afloat/route"
	"github.com/afloat-raft/afloat/switches"
)

func TestACommandWithADateThatCannotBeStoredIsRefused(t *testing.T) {
	s := &Service{Name: "dates"}
	due, events, remind := NewValue[[]time.Time](s, "due"), NewFeed[time.Time](s, "events"), NewMessage(s, "remind", func(*Tx, time.Time) {})
	calls := NewValue[int](s, "calls")
	type order struct {
		Use     string
		Seconds int64
	}
	set := NewCommand(s, "set", func(tx *Tx, o order) (result time.Time, _ error) {
		n, _ := calls.Get(tx)
		calls.Put(tx, n+1)
		switch at := time.Unix(o.Seconds, 0); o.Use {
		case "value":
			due.Put(tx, []time.Time{at})
		case "event":
			events.Publish(tx, at)
		case "message":
			remind.Send(tx, "bob", at)
		default:
			result = at
		}
		return result, nil
	})
	count := NewQuery(s, "count", func(v View, seconds int64) (time.Time, error) {
		n, _ := calls.Get(v)
		return time.Unix(seconds+int64(n), 0), nil
	})
	box := NewSandbox(s, newYear)
	defer box.Close()
	const milliseconds = 1_900_000_000_000
	for _, use := range []string{"value", "event", "message", "result"} {
		if _, err := set.Do(t.Context(), box.Client(), "ada", use, order{use, milliseconds}); !errors.As(err, new(Refusal)) {
			t.Errorf("as a %s, the date gives %v", use, err)
		}
	}
	_, err := count.Ask(t.Context(), box.Client(), "ada", milliseconds)
	if kept := must(count.Ask(t.Context(), box.Client(), "ada", 0)).Unix(); kept != 0 || !errors.As(err, new(Refusal)) {
		t.Fatalf("%d refused commands have had an effect, and as a query's result the date gives %v", kept, err)
	}
}

// Version 0.1.0 does the same, so the two never hold different states.
func TestAHandlerThatRecoversFromSuchADateDecidesTheOutcome(t *testing.T) {
	s := &Service{Name: "dates"}
	due := NewValue[time.Time](s, "due")
	set := NewCommand(s, "set", func(tx *Tx, seconds int64) (result string, _ error) {
		defer func() { result = fmt.Sprint(recover()) }()
		due.Put(tx, time.Unix(seconds, 0))
		return "", nil
	})
	box := NewSandbox(s, newYear)
	defer box.Close()
	if got, err := set.Do(t.Context(), box.Client(), "ada", "1", 1_900_000_000_000); !strings.HasPrefix(got, "kit: cbor: ") || err != nil {
		t.Fatalf("the command gives %q, %v", got, err)
	}
}

func TestAHandlerThatRecoversCannotHideThatItsReplicaFailedToRead(t *testing.T) {
	s := &Service{Name: "guarded"}
	wide, narrow := NewValue[struct{ Cents, Fee int }](s, "a"), &Value[struct{ Cents int }]{&Table[struct{ Cents int }]{"a", newCodec[struct{ Cents int }]()}}
	guarded := func(v View) (err error) {
		defer func() {
			if recover() != nil {
				err = errNo
			}
		}()
		narrow.Get(v)
		return nil
	}
	write := NewCommand(s, "write", func(tx *Tx, _ int) (int, error) {
		wide.Put(tx, struct{ Cents, Fee int }{1, 2})
		return 0, nil
	})
	tell := NewMessage(s, "tell", func(tx *Tx, _ int) { _ = guarded(tx) })
	query := NewQuery(s, "query", func(v View, _ int) (int, error) { return 0, guarded(v) })
	command := NewCommand(s, "command", func(tx *Tx, byMessage bool) (int, error) {
		if byMessage {
			tell.Send(tx, "ada", 0)
			return 0, nil
		}
		return 0, guarded(tx)
	})
	for what, call := range map[string]func(*Client) (int, error){
		"query":   func(c *Client) (int, error) { return query.Ask(t.Context(), c, "ada", 0) },
		"command": func(c *Client) (int, error) { return command.Do(t.Context(), c, "ada", "2", false) },
		"message": func(c *Client) (int, error) { return command.Do(t.Context(), c, "ada", "2", true) },
	} {
		func() {
			box := NewSandbox(s, newYear)
			defer box.Close()
			must(write.Do(t.Context(), box.Client(), "ada", "1", 0))
			defer func() { _ = recover() }() // A sandbox panics where a replica would stop.
			_, err := call(box.Client())
			t.Errorf("the %s is answered with %v", what, err)
		}()
	}
}

// recorder keeps every request that reaches a sandbox's groups.
type recorder struct {
	*memoryFleet
	requests chan []byte
}

func (r recorder) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	r.requests <- req.Command
	return r.memoryFleet.Write(ctx, group, req)
}

func (r recorder) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	r.requests <- query
	return r.memoryFleet.Read(ctx, group, query)
}

func newFuzzed() scripted {
	s := newScripted(2, 0)
	NewMigration(s.Service, "m", 2, func(*Tx) {})
	return s
}

var (
	fuzzedKey = keyIn(1, sandboxGroups)
	everyStep = []Step{countA, {"send", keyIn(2, sandboxGroups), 1}, {"set", "a", 1}, {"publish", "", 1}, scan}
)

// soundRequests returns a request of every kind, most of them as the kit itself has sent them.
func soundRequests(t testing.TB) (all [][]byte) {
	s, duties := newFuzzed(), newDuties(quiet)
	r := recorder{newMemoryFleet(s.Service, newYear, duties.report), make(chan []byte, 1<<12)}
	ctx, stop := context.WithCancel(t.Context())
	box, client := &Sandbox{fleet: r.memoryFleet, stop: stop}, &Client{groups: r}
	for group := range r.machines {
		duties.setLeads(group, true)
	}
	box.running.Go(func() { duties.run(ctx, r) })
	must(s.run.Do(ctx, client, fuzzedKey, "1", everyStep))
	must(s.show.Ask(ctx, client, fuzzedKey, struct{}{}))
	box.Advance(0)
	slot := route.SlotOf(everyStep[1].Name)
	must(client.Move(ctx, move.Move{Slots: route.Range{First: slot, Last: slot}, From: 2, To: 1}))
	_ = box.Close()
	seen := map[string]bool{}
	for len(r.requests) > 0 {
		if request := <-r.requests; !seen[string(request)] {
			seen[string(request)], all = true, append(all, request)
		}
	}
	slots := sandboxSlots
	return append(all,
		state.Pack(slots, all[:2]), state.Tick(slots, state.Horizon{}), state.Migrate(slots, []string{"m"}), state.Migrate(slots, []string{"none"}),
		state.MovesAt(slots, 1), state.ValuesAt(slots, 1, "notes", nil),
		state.NewCut(slots), state.Cut(slots, 1), state.Release(slots, 1), state.OutboxAt(slots, 1, "numbered", nil), state.LastEventAt(slots, 1, "events"),
		state.HaveRun(slots, 1, []state.Item{{}}), state.SetSwitch(slots, "a", switches.Setting{Version: 1, Slots: 1}), state.Switch(slots, "a"),
		state.Retain(slots, "events", 1), state.Advance(slots, "events", "c", 1, 1), state.Seek(slots, "events", "c", state.Place{}),
		state.UnreadQuery(slots, "events", "c"), state.DropConsumer(slots, "events", "c"), state.Queued(slots), state.Time(slots),
		state.WaitsBefore(slots, "events", "c", 2))
}

// A sandbox panics where a replica would stop.
func FuzzNoRequestThatIsAdmittedStopsAReplica(f *testing.F) {
	for _, request := range soundRequests(f) {
		f.Add(request)
	}
	s := newFuzzed()
	f.Fuzz(func(t *testing.T, request []byte) {
		fleet := newMemoryFleet(s.Service, newYear, func(afloat.GroupID, state.Work) {})
		defer fleet.close()
		command := func(id int) []byte {
			return must(s.run.request(sandboxSlots, fuzzedKey, fmt.Sprint(id), everyStep)).Command
		}
		entries := [][]byte{command(1), state.Cut(sandboxSlots, 1), command(2), state.Tick(sandboxSlots, state.Horizon{})}
		if s.admit(&afloat.Request{Command: request}) == nil {
			entries = append([][]byte{entries[0], entries[1], request, request}, entries[2:]...)
		}
		for _, entry := range entries {
			for group := range afloat.GroupID(2) {
				must(fleet.Write(t.Context(), group+1, afloat.Request{Command: entry}))
				_, _ = fleet.Read(t.Context(), group+1, request) // A query may fail, but not panic.
			}
		}
	})
}

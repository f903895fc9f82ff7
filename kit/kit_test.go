package kit

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/kit/internal/state"
	"github.com/afloat-raft/afloat/kit/machinetest"
	"github.com/afloat-raft/afloat/route"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var newYear = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Step is one thing that a command of the test service does.
type Step struct {
	Verb, Name string
	N          int
}

// Numbered is the Nth message from one key to another. If it has hops left, its receiver answers it.
type Numbered struct {
	From    string
	N, Hops int
}

// Holdings is all that a key stores.
type Holdings struct{ Notes, Sent, Received map[string]int }

// scripted is a service whose one command does whatever its steps say.
type scripted struct {
	*Service
	run    *Command[[]Step, string]
	events *Feed[int]
	show   *Query[struct{}, Holdings]
}

const errNo = Refusal("no")

// newScripted returns a build of the service. From feeLevel on, unless that is 0, it counts its commands in a note.
func newScripted(level, feeLevel uint16) scripted {
	s := &Service{Name: "scripted", Level: level, KeepIDs: time.Hour}
	notes, sent, received := NewTable[int](s, "notes"), NewTable[int](s, "sent"), NewTable[int](s, "received")
	count := func(tx *Tx, table *Table[int], id string) int {
		n, _ := table.Get(tx, id)
		table.Put(tx, id, n+1)
		return n + 1
	}
	var numbered *Message[Numbered]
	send := func(tx *Tx, to string, hops int) {
		numbered.Send(tx, to, Numbered{tx.Key(), count(tx, sent, to), hops})
	}
	numbered = NewMessage(s, "numbered", func(tx *Tx, m Numbered) {
		if count(tx, received, m.From) != m.N {
			count(tx, notes, "out of order")
		}
		if m.Hops > 0 {
			send(tx, m.From, m.Hops-1)
		}
	})
	timer := NewTimer(s, "timer", func(tx *Tx, id string) { count(tx, notes, "fired "+id) })
	events := NewFeed[int](s, "events")
	run := NewCommand(s, "run", func(tx *Tx, steps []Step) (seen string, err error) {
		if feeLevel != 0 && tx.Level() >= feeLevel {
			count(tx, notes, "fees")
		}
		for _, step := range steps {
			switch step.Verb {
			case "count":
				count(tx, notes, step.Name)
			case "delete":
				notes.Delete(tx, step.Name)
			case "scan":
				for id, n := range notes.From(tx, step.Name) {
					seen += fmt.Sprint(id, "=", n, " ")
				}
			case "send":
				send(tx, step.Name, step.N)
			case "set":
				timer.Set(tx, step.Name, tx.Now().Add(time.Duration(step.N)*time.Minute))
			case "stop":
				timer.Stop(tx, step.Name)
			case "publish":
				events.Publish(tx, step.N)
			case "swell":
				count(tx, notes, strings.Repeat("x", 5<<20))
			case "refuse":
				return "", errNo
			}
		}
		return seen, nil
	})
	return scripted{s, run, events, NewQuery(s, "show", func(v View, _ struct{}) (Holdings, error) {
		return Holdings{maps.Collect(notes.From(v, "")), maps.Collect(sent.From(v, "")), maps.Collect(received.From(v, ""))}, nil
	})}
}

func (s scripted) build(d machinetest.Disk) (afloat.Kind, io.Closer, error) {
	return s.Kind(Storage{Dir: d.Dir + "/state", FS: d.FS, CacheBytes: 1 << 20})
}

// buildWithoutCache writes back and evicts all rows after each batch.
func (s scripted) buildWithoutCache(d machinetest.Disk) (afloat.Kind, io.Closer, error) {
	return s.Kind(Storage{Dir: d.Dir + "/state", FS: d.FS, CacheBytes: 1})
}

func (s scripted) anyCommand(r *rand.Rand) afloat.Request {
	verbs := strings.Fields("count count count delete scan scan send send set set stop publish refuse")
	steps := make([]Step, 1+r.IntN(5))
	for i := range steps {
		steps[i] = Step{verbs[r.IntN(len(verbs))], fmt.Sprint(r.IntN(4)), r.IntN(30)}
	}
	return s.run.Request(fmt.Sprint(r.IntN(4)), fmt.Sprint(r.IntN(20)), steps)
}

// anyEntry packs some of the commands, and has ids expire.
func (s scripted) anyEntry(r *rand.Rand) afloat.Request {
	req := s.anyCommand(r)
	if r.IntN(3) == 0 {
		req.Command = state.Pack(route.Map{Founded: 1}, [][]byte{req.Command, nil, s.anyCommand(r).Command, req.Command})
	} else if r.IntN(5) == 0 { // a tick that vouches for any horizon
		req.Command = field.AppendUint([]byte{2, 1, 0}, uint64(state.Never))
	}
	return req
}

func TestTheReadyMachineKeepsTheRules(t *testing.T) {
	old, next := newScripted(1, 0), newScripted(2, 2)
	machinetest.Run(t, machinetest.Suite{Build: next.build, Old: old.build, Command: next.anyCommand})
	machinetest.Run(t, machinetest.Suite{Build: next.buildWithoutCache, Old: next.build, Command: next.anyEntry, Histories: 2})

	faulty := machinetest.Suite{Build: newScripted(2, 1).build, Old: old.build, Command: old.anyCommand, Length: 20}
	if err := faulty.Check(t.TempDir()); err == nil || !strings.Contains(err.Error(), "the old build against the new") {
		t.Fatalf("a fee that is behind no level gives %v", err)
	}
}

// desk is a sandbox of the scripted service.
type desk struct {
	*Sandbox
	scripted
	t *testing.T
}

func newDesk(t *testing.T) desk {
	s := newScripted(1, 0)
	d := desk{NewSandbox(s.Service, newYear), s, t}
	t.Cleanup(func() { check(t, d.Close()) })
	return d
}

func (d desk) want(id, want string, wantErr error, steps ...Step) {
	d.t.Helper()
	if got, err := d.run.Do(d.t.Context(), d.Client(), "key", id, steps); got != want || !errors.Is(err, wantErr) {
		d.t.Fatalf("command %q gives %q, %v; want %q, %v", id, got, err, want, wantErr)
	}
}

var countA, scan, refuse = Step{Verb: "count", Name: "a"}, Step{Verb: "scan"}, Step{Verb: "refuse"}

// An id outlives KeepIDs by the longest call, which is half of KeepIDs and at most an hour, and by one attempt.
func TestAnIDOutlivesKeepIDsOnlyByTheLongestCall(t *testing.T) {
	for keepIDs, life := range map[time.Duration]time.Duration{time.Minute: 90 * time.Second, time.Hour: 90 * time.Minute, 24 * time.Hour: 25 * time.Hour} {
		d := newDesk(t)
		d.KeepIDs = keepIDs
		d.want("first", "a=1 ", nil, countA, scan)
		d.Advance(life)
		d.want("first", "a=1 ", nil, countA, scan)
		d.Advance(31 * time.Second)
		d.want("first", "a=2 ", nil, countA, scan)
	}
}

func TestAnIDIsRememberedUntilItExpires(t *testing.T) {
	d := newDesk(t)
	d.want("first", "a=1 ", nil, countA, scan)
	d.want("second", "a=2 ", nil, countA, scan)
	d.Advance(time.Hour)
	d.want("first", "a=1 ", nil, countA, scan)
	d.want("first", "", afloat.ErrIDReused, scan)
	d.Advance(30*time.Minute + attemptLife + time.Second)
	d.want("first", "a=3 ", nil, countA, scan)
	d.want("", "", afloat.ErrInvalid, scan)
	d.want("large", "", afloat.ErrInvalid, Step{Name: strings.Repeat("x", MaxCallBytes)})
}

func TestARefusalUndoesValuesTimersAndMessages(t *testing.T) {
	d := newDesk(t)
	d.want("1", "", nil, countA, Step{"set", "kept", 1})
	d.want("2", "", errNo, countA, Step{"stop", "kept", 0}, Step{"set", "undone", 1}, Step{"send", "key", 0}, Step{"send", "other", 1}, refuse)
	if _, err := d.run.Do(t.Context(), d.Client(), "key", "3", []Step{countA, {Verb: "swell"}}); !errors.As(err, new(Refusal)) {
		t.Fatalf("a row beyond the limit gives %v", err)
	}
	d.Advance(time.Minute)
	got, err := d.show.Ask(t.Context(), d.Client(), "key", struct{}{})
	if want := "{map[a:1 fired kept:1] map[] map[]}"; err != nil || fmt.Sprint(got) != want {
		t.Fatalf("the key holds %v, %v; want %s", got, err, want)
	}
}

func TestATimerFiresOnceAndNeverEarly(t *testing.T) {
	d := newDesk(t)
	d.want("1", "", nil, Step{"set", "a", 5}, Step{"set", "b", 1}, Step{"set", "b", 10}, Step{"set", "c", 1}, Step{"stop", "c", 0})
	d.Advance(5*time.Minute - 1)
	d.want("2", "", nil, scan)
	d.Advance(1)
	d.want("3", "fired a=1 ", nil, scan)
	var many []Step
	for i := range 1000 {
		many = append(many, Step{"set", fmt.Sprint(i), 1})
	}
	d.want("4", "", nil, many...)
	d.Advance(time.Hour)
	got, err := d.show.Ask(t.Context(), d.Client(), "key", struct{}{})
	if err != nil || len(got.Notes) != 1002 || slices.Max(slices.Collect(maps.Values(got.Notes))) != 1 {
		t.Fatalf("of 1002 timers, these have fired: %v, %v", got.Notes, err)
	}
}

func TestAnEndlessExchangeGoesThroughTheOutboxInOrder(t *testing.T) {
	d := newDesk(t)
	d.want("1", "", nil, Step{"send", "key", 150}, Step{"send", "key", 150})
	d.want("2", "", nil, Step{"send", "key", 0})
	d.Advance(0)
	if got, err := d.show.Ask(t.Context(), d.Client(), "key", struct{}{}); err != nil || fmt.Sprint(got) != "{map[] map[key:303] map[key:303]}" {
		t.Fatalf("the key holds %v, %v", got, err)
	}
}

func TestNamesThatAreNotUTF8StayApart(t *testing.T) {
	newDesk(t).want("\xff", "\xfe=1 \xff=1 ", nil, Step{"count", "\xfe", 0}, Step{"count", "\xff", 0}, scan)
}

func TestADeclarationThatWouldLoseDataPanics(t *testing.T) {
	for want, declare := range map[string]func(*Service){
		"is not exported": func(s *Service) { NewValue[[]struct{ cents int }](s, "a") },
		"it holds a":      func(s *Service) { NewValue[map[string]error](s, "a") },
		"name of its own": func(s *Service) { NewValue[int](s, "a"); NewTable[int](s, "a") },
		"has started":     func(s *Service) { NewSandbox(s, newYear).Close(); NewValue[time.Time](s, "a") },
	} {
		func() {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
					t.Errorf("want a panic with %q, and got %s", want, got)
				}
			}()
			declare(&Service{Name: "s"})
		}()
	}
}

func TestAHostAdmitsNoCommandThatItCouldNotRun(t *testing.T) {
	ours, theirs := newScripted(1, 0), new(Service)
	unknownName := NewCommand(theirs, "new", func(*Tx, int) (int, error) { return 0, nil }).Request("key", "id", 0)
	type wider struct{ Fee int }
	unknownField := NewCommand(theirs, "run", func(*Tx, []wider) (int, error) { return 0, nil }).Request("key", "id", []wider{{1}})
	if ours.admit(&unknownName) == nil || ours.admit(&unknownField) == nil {
		t.Fatal("a command of another build is admitted")
	}
	check(t, ours.admit(new(ours.run.Request("key", "id", nil))))
}

package machine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/statemachine"
)

func TestARequestRunsOnceThoughItsKeyMovesAndTheTablesForget(t *testing.T) { passAKeyAround(t, 0) }

func TestARequestRunsOnceThoughItsKeyMovesBetweenTablesThatReserve(t *testing.T) {
	passAKeyAround(t, 1)
}

// passAKeyAround has three small tables do that. The key's requests are retried at random, long after they have run and wherever the key is then.
func passAKeyAround(t *testing.T, reserveLevel uint16) {
	limits := defaults
	limits.Sessions, limits.SessionRecords, limits.Records = 12, 8, 40
	r := rand.New(rand.NewPCG(1, 2))
	kind := blankKind
	kind.ReserveLevel = reserveLevel
	var machines []*Machine
	var desks []*desk
	for i := range uint64(3) {
		machines = append(machines, New(&kind, History{}, &limits, nil))
		machines[i].history.Group = backend.GroupID(i + 1)
		machines[i].sessions.reserves = machines[i].reserves()
		desks = append(desks, &desk{t: t, table: machines[i].sessions, index: i * 5000, ran: map[[2]uint64]bool{}})
	}
	var sent []RequestID
	owner, answered := 0, 0
	const keysOrigin = 1
	lastSeq := map[backend.GroupID]uint64{2: 50} // The clients number each origin's requests by themselves.
	for range 20000 {
		switch other := r.IntN(3); {
		case other != owner && r.IntN(10) == 0:
			_, err := requests{machines[other], desks[other].index}.Import(requests{machines[owner], desks[owner].index}.Export())
			must(t, err)
			desks[other].table, err = decodeSessions(desks[other].table.appendTo(nil), &limits)
			must(t, err)
			if got, want := machines[other].sessions.surplus, desks[other].table.surplus; got != want || machines[other].sessions.reserves != (reserveLevel != 0) {
				t.Fatalf("after an import the surplus is %d, and in a snapshot of that table %d", got, want)
			}
			desks[other].table.reserves = machines[other].reserves()
			machines[other].sessions, owner = desks[other].table, other
		case len(sent) > 0 && r.IntN(2) == 0:
			id := machines[owner].inTable(sent[len(sent)-1-r.IntN(min(len(sent), 1<<r.IntN(8)))], keysOrigin)
			if !desks[owner].table.mayHaveRun(id) {
				t.Fatalf("%+v passes for new", id)
			}
			if result, refusal := desks[owner].send(id, nil); refusal == NotRefused && result[0] == byte(id.Seq) {
				answered++
			} else if refusal != TooOld {
				t.Fatalf("%+v gets %v, %v", id, result, refusal)
			}
		default:
			origin := machines[other].history.Group
			if other == owner {
				origin = keysOrigin
			}
			lastSeq[origin]++
			seq := lastSeq[origin]
			id := RequestID{Client: 1 + r.Uint64N(20), Seq: seq, Done: r.Uint64N(2) * (seq - min(seq, 30)), After: desks[other].index + machines[other].RequestBase()}
			if _, refusal := desks[other].send(machines[other].inTable(id, origin), []byte{byte(seq)}); refusal != NotRefused {
				t.Fatalf("the new request %+v gets %v", id, refusal)
			} else if other == owner {
				sent = append(sent, id)
			}
		}
	}
	if answered < 2000 {
		t.Fatalf("only %d retries got their results", answered)
	}
}

func TestAnExportFitsInACommandAndLeavesTheTableItsResults(t *testing.T) {
	m := blankMachine(&defaults)
	d := &desk{t: t, table: m.sessions, ran: map[[2]uint64]bool{}}
	for i := range uint64(defaults.Records) {
		d.send(RequestID{Client: 1<<63 + i%8, Seq: 1<<40 + i}, make([]byte, 120))
	}
	before := m.sessions.appendTo(nil)
	if size := len(requests{m, d.index}.Export()); size > 4<<20 || !bytes.Equal(before, m.sessions.appendTo(nil)) {
		t.Fatalf("the export has %d bytes, or has changed the table", size)
	}
}

// A follower repeats a write that it has forwarded. If the key has left between the two attempts, the second must not say that nothing ran.
func TestOnlyARequestThatHasNotRunIsDeclinedAndItCanRunLater(t *testing.T) {
	sm, kind := &recorder{}, blankKind
	frozen := false
	kind.Screen = func(_ statemachine.StateMachine, command []byte) (s statemachine.Screening) {
		s.Origin = 2 // The second request's After is an index of that group.
		if s.Alone = string(command) == "toggle"; s.Alone {
			frozen = !frozen
		} else if frozen {
			s.Declined = []byte("moving")
		}
		return s
	}
	m := New(&kind, History{}, &defaults, nil)
	m.sm = sm
	first, second := Request{Command: []byte("first"), ID: RequestID{Client: 1, Seq: 1}}, Request{Command: []byte("second"), ID: RequestID{Client: 1, Seq: 2, After: 1000}}
	toggle := Request{Command: []byte("toggle")}
	var entries []backend.Entry
	var outcomes []Outcome
	for i, req := range []Request{first, toggle, first, second, {Command: []byte("plain")}, toggle, second} {
		e, _ := EncodeRequest(&req)
		e.Index = uint64(i + 1)
		entries, outcomes = append(entries, e), append(outcomes, Outcome{Result: statemachine.Result{Index: e.Index}})
	}
	must(t, m.Apply(entries, outcomes))
	if reached := m.RequestBase() + m.Applied(); reached != 1001 {
		t.Errorf("the second request has run at %d", reached)
	}
	sm.want(t, "first", "toggle", "toggle", "second")
	for i, want := range []string{"first", "toggle", "first", "moving", "moving", "toggle", "second"} {
		if got := outcomes[i]; string(got.Data) != want || got.Refusal != NotRefused {
			t.Errorf("entry %d was answered %q, %v", i+1, got.Data, got.Refusal)
		}
	}
}

func reservingDesk(t *testing.T, group backend.GroupID) (*Machine, *desk) {
	kind := blankKind
	kind.ReserveLevel = 1
	m := New(&kind, History{Group: group}, &defaults, nil)
	m.sessions.reserves = true
	return m, &desk{t: t, table: m.sessions, ran: map[[2]uint64]bool{}}
}

func TestAnImportBetweenFullTablesKeepsTheNewestClientsOfEach(t *testing.T) {
	giver, givers := reservingDesk(t, 1)
	taker, takers := reservingDesk(t, 2)
	for client := range uint64(defaults.Sessions) {
		givers.send(RequestID{Client: client + 1, Seq: 1}, []byte{1})
		takers.send(RequestID{Client: client + 1, Seq: 1}, []byte{2})
	}
	for range 2 { // The second time the taker has an old session of the giver's newest client.
		_, err := requests{taker, takers.index}.Import(requests{giver, givers.index}.Export())
		must(t, err)
		for _, client := range giver.sessions.newestFirst()[:defaults.Sessions/4] {
			if taker.sessions.byClient[client^taker.flipFor(1)] == nil {
				t.Fatalf("the giver's client %d is forgotten", client)
			}
		}
		for client := defaults.Sessions; client > defaults.Sessions*3/4; client-- {
			if result, refusal := takers.send(RequestID{Client: uint64(client), Seq: 1}, nil); refusal != NotRefused || result[0] != 2 {
				t.Fatalf("the taker's client %d gets %v, %v", client, result, refusal)
			}
		}
		givers.send(RequestID{Client: uint64(defaults.Sessions/2 + 1), Seq: 2}, []byte{1})
	}
}

func TestAnExportKeepsTheReservedResultsBesideLargeOnes(t *testing.T) {
	giver, givers := reservingDesk(t, 1)
	quiet := RequestID{Client: 1, Seq: 1}
	givers.send(quiet, make([]byte, 64))
	for seq := range uint64(3) {
		givers.send(RequestID{Client: 2, Seq: seq + 1}, make([]byte, 1<<20))
	}
	taker, takers := reservingDesk(t, 2)
	_, err := requests{taker, 1}.Import(requests{giver, givers.index}.Export())
	must(t, err)
	if result, refusal := takers.send(taker.inTable(quiet, 1), nil); len(result) != 64 {
		t.Fatalf("the quiet client gets %v, %v", result, refusal)
	}
}

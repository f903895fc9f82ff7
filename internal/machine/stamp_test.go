package machine

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/statemachine"
)

func TestAStampKeepsItsBytesAndShowsAnyChange(t *testing.T) {
	const ofHistory = "0000000000000001" + "0000000000000002" + "0000000000000003"
	for tentative, want := range map[bool]string{
		false: ofHistory + "0000000000000004" + "0000000000000005" + "0006" + "74a83c11",
		true:  ofHistory + "8000000000000004" + "0000000000000005" + "0006" + "d9ac6946",
	} {
		s := Stamp{History{1, 2, 3}, backend.Position{Index: 5, Term: 4}, 6, tentative}
		m, encoded := &Machine{history: s.History}, s.Encode()
		if got, err := m.readStamp(encoded); hex.EncodeToString(encoded[:]) != want || got != s || err != nil {
			t.Errorf("%x is read as %+v, %v", encoded[:], got, err)
		}
		for bit := range 8 * len(encoded) {
			damaged := encoded
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := m.readStamp(damaged); !errors.Is(err, ErrForeignFiles) {
				t.Fatalf("with bit %d flipped it gives %v", bit, err)
			}
		}
	}
}

func TestALogBearsAStampOutOnlyWithItsTermAtItsIndex(t *testing.T) {
	s := Stamp{Position: backend.Position{Index: 5, Term: 3}}
	for at, fits := range map[backend.Position]bool{
		{Index: 4, Term: 2}: true, {Index: 4, Term: 3}: true, {Index: 4, Term: 4}: false,
		{Index: 5, Term: 2}: false, {Index: 5, Term: 3}: true, {Index: 5, Term: 4}: false,
		{Index: 6, Term: 3}: true, {Index: 6, Term: 4}: true,
	} {
		if err := s.checkAgainst(at); (err == nil) != fits {
			t.Errorf("entry %+v gives %v", at, err)
		}
	}
}

func TestASyncThatReturnsAWrongStampIsAFailure(t *testing.T) {
	m := blankMachine(&defaults)
	m.lastCommand, m.applied = 4, 6
	for s, right := range map[Stamp]bool{
		{Position: backend.Position{Index: 3}}: false, {Position: backend.Position{Index: 4}}: true,
		{Position: backend.Position{Index: 6}}: true, {Position: backend.Position{Index: 7}}: false,
		{History: History{Group: 9}, Position: backend.Position{Index: 4}}: false,
	} {
		m.kind = &statemachine.Kind{Sync: func(statemachine.StateMachine, statemachine.Point) (statemachine.Stamp, error) {
			return s.Encode(), nil
		}}
		if _, err := m.sync(); (err == nil) != right {
			t.Errorf("%+v gives %v", s, err)
		}
	}
}

// Otherwise its thin snapshot would promise nothing, and files that are lost would pass for an empty state.
func TestASyncMustReturnTheStampThatTheMachineWasOpenedOrRestoredWith(t *testing.T) {
	at := backend.Position{Index: 4, Term: 1}
	for _, restored := range []bool{false, true} {
		m := blankMachine(&defaults)
		if restored {
			table := field.AppendBytes(nil, m.sessions.appendTo(nil))
			must(t, m.Open())
			must(t, m.Restore(&backend.Snapshot{Position: at, Blob: 1, Size: int64(len(table)), Levels: m.levels}, bytes.NewReader(table)))
		} else {
			m.kept, m.applied = Stamp{Position: at}, at.Index
		}
		for returned, right := range map[statemachine.Stamp]bool{{}: false, Stamp{Position: at}.Encode(): true} {
			m.kind = &statemachine.Kind{Sync: func(statemachine.StateMachine, statemachine.Point) (statemachine.Stamp, error) { return returned, nil }}
			if _, err := m.sync(); (err == nil) != right {
				t.Errorf("restored: %t. The stamp %x gives %v", restored, returned, err)
			}
		}
	}
}

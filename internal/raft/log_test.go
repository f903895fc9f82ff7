package raft

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/afloat-raft/afloat/backend"
)

// plainLog is what a log stands for: every entry since the first, those in snapshots included.
type plainLog []backend.Entry

func (p plainLog) position(index uint64) backend.Position {
	if index == 0 {
		return backend.Position{}
	}
	return positionOf(&p[index-1])
}

func (p plainLog) header(index uint64) backend.Snapshot {
	s := backend.Snapshot{Position: p.position(index)}
	for _, e := range p[:index] {
		switch level, _ := backend.DecodeLevel(e.Data); e.Kind {
		case backend.EntryMembers:
			s.Members, _ = backend.DecodeMembership(e.Data)
		case backend.EntryPropose:
			s.Levels.Pending = s.Levels.Active.Join(level)
		case backend.EntryActivate:
			s.Levels = backend.Levels{Active: s.Levels.Active.Join(level), Pending: s.Levels.Active.Join(level)}
		default:
		}
	}
	return s
}

func (p plainLog) grow(rng *rand.Rand, term uint64) plainLog {
	e := backend.Entry{Index: uint64(len(p) + 1), Term: term, Data: []byte{byte(rng.Uint32())}}
	e.Kind = []backend.EntryKind{backend.EntryCommand, backend.EntryCommand, backend.EntryMembers, backend.EntryPropose, backend.EntryActivate}[rng.IntN(5)]
	if e.Kind == backend.EntryMembers {
		e.Data = backend.AppendMembership(nil, voters(1+id(rng.IntN(99))))
	} else if e.Kind != backend.EntryCommand {
		e.Data = backend.AppendLevel(nil, backend.Level{Protocol: 1, App: uint16(1 + rng.IntN(1+len(p)))})
	}
	return append(slices.Clip(p), e)
}

// The disk is given each write late, and must hold what the log says is synced.
func TestALogAndItsDiskAgreeWithAPlainListOfEntries(t *testing.T) {
	for seed := range uint64(200) {
		rng, term := rand.New(rand.NewPCG(seed, 0)), uint64(1)
		n := New((&Host{ID: 1, Limits: DefaultLimits()}).Init(0), backend.Replica{}, Options{Boot: 1})
		l, disk := &n.log, map[uint64]backend.Entry{}
		var plain plainLog
		var stored backend.State
		var writes []Write
		between := func(low, high uint64) uint64 { return low + rng.Uint64N(high-low+1) }
		for range 100 {
			switch dice := rng.IntN(20); {
			case dice < 7:
				term += rng.Uint64N(3) / 2
				plain = plain.grow(rng, term)
				n.append(plain[len(plain)-1])
			case dice < 9 && l.last > l.snapshot.Index:
				index := between(l.snapshot.Index+1, l.last)
				term++
				plain = plain[:index-1].grow(rng, term)
				n.truncate(index)
				n.append(plain[index-1])
			case dice < 11:
				s := plain.header(between(l.snapshot.Index, l.last))
				n.Compact(s, between(0, l.last), false)
			case dice < 12:
				n.commit = between(l.snapshot.Index, l.last)
				term++
				plain = plain[:n.commit].grow(rng, term).grow(rng, term)
				n.Install(plain.header(uint64(len(plain))))
			case dice < 14:
				l.evict(l.last, l.last, between(0, l.last))
			case dice < 17:
				if w := (Write{}); n.TakeWrite(&w) {
					writes = append(writes, w)
				}
			case len(writes) > 0:
				u := writes[0].Update
				maps.DeleteFunc(disk, func(index uint64, _ backend.Entry) bool { return u.Cut != 0 && index >= u.Cut })
				for _, e := range u.Entries {
					if _, held := disk[e.Index]; held {
						t.Fatalf("seed %d: entry %d is written over another", seed, e.Index)
					}
					disk[e.Index] = e
				}
				stored = *cmp.Or(u.State, &stored)
				n.Synced(writes[0].Receipt)
				writes = writes[1:]
			}
			wantShape(t, l, plain)
			for index := l.base.Index + 1; index <= l.last; index++ {
				held := l.inMemory(index, index, math.MaxInt)
				if index <= l.synced {
					held = append(held, disk[index])
				}
				if len(held) == 0 || slices.ContainsFunc(held, func(e backend.Entry) bool { return !reflect.DeepEqual(e, plain[index-1]) }) {
					t.Fatalf("seed %d: entry %d is held as %+v", seed, index, held)
				}
			}
			n.commit = l.last
			if _, loadUpTo := n.Committed(n.First(), 1); n.First() != l.base.Index+1 || loadUpTo > max(l.synced, l.base.Index) {
				t.Fatalf("seed %d: entries %d to %d are to be read from a disk that has synced %d", seed, n.First(), loadUpTo, l.synced)
			}
			if len(writes) == 0 && l.saved == l.last && n.versions.saved == n.versions.latest {
				restored := restoreLog(l.host, backend.Replica{State: stored, Last: l.last})
				wantShape(t, &restored, plain)
			}
		}
		if n.Forget(); n.host.cachedBytes != 0 {
			t.Fatalf("seed %d: %d bytes are still accounted for", seed, n.host.cachedBytes)
		}
	}
}

func wantShape(t *testing.T, l *log, plain plainLog) {
	t.Helper()
	var terms []backend.Position
	for index := l.base.Index + 1; index <= uint64(len(plain)); index++ {
		if len(terms) == 0 || plain.position(index).Term != terms[len(terms)-1].Term {
			terms = append(terms, plain.position(index))
		}
	}
	if l.last != uint64(len(plain)) || l.base != plain.position(l.base.Index) || l.base.Index > l.snapshot.Index || !slices.Equal(l.terms, terms) {
		t.Fatalf("the log has the terms %v after %v up to %d, want %v up to %d", l.terms, l.base, l.last, terms, len(plain))
	}
	for index := l.snapshot.Index; index <= l.last; index++ {
		if want := plain.header(index); !l.has(want.Position) || !slices.Equal(l.membersAt(index), want.Members) || l.levelsAt(index) != want.Levels {
			t.Fatalf("at %d it has the members %v and the levels %v, want %+v", index, l.membersAt(index), l.levelsAt(index), want)
		}
	}
	if beyond := (backend.Position{Index: l.last + 1, Term: l.lastPosition().Term}); l.has(beyond) {
		t.Fatalf("it has %v", beyond)
	}
}

// Under a steady load the tail is never empty. A burst of small entries leaves it an array with room for as many large ones.
func TestALogLetsGoOfTheEntriesThatItHasEvictedThoughItsTailIsNeverEmpty(t *testing.T) {
	l := restoreLog(&Host{Limits: DefaultLimits(), CacheBytes: 64 << 20}, backend.Replica{})
	l.append(make([]backend.Entry, 1000)...)
	var large []weak.Pointer[byte]
	for range 100 {
		data := make([]byte, 256<<10)
		large = append(large, weak.Make(&data[0]))
		l.append(backend.Entry{Index: l.last + 1, Data: data})
		l.synced = l.last
		l.evict(l.last, l.last-1, l.last)
	}
	runtime.GC()
	if held := len(slices.DeleteFunc(large, func(p weak.Pointer[byte]) bool { return p.Value() == nil })); held > 8 {
		t.Errorf("the log counts %d entry, and holds %d in memory", len(l.tail), held)
	}
	runtime.KeepAlive(&l)
}

package pebble

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/backendtest"
	"github.com/afloat-raft/afloat/disk"
)

// spilling spills all but the smallest batches, to small files, and sweeps all the time.
var spilling = func() backend.Driver {
	d := Driver(WithMemory(1<<20), func(s *settings) { s.spillBytes = 1 << 10 })
	open := d.Open
	d.Open = func(o backend.Options) (backend.Backend, error) {
		b, err := open(o)
		if err == nil {
			b.(*instance).sweeper.slackBytes, b.(*instance).spills.fileBytes = 1, 64<<10
		}
		return b, err
	}
	return withRuns(d)
}()

func TestContractWithSpills(t *testing.T) {
	backendtest.Run(t, backendtest.Suite{Driver: spilling})
}

func (l *logs) spillSizes() map[uint64]int64 {
	return must(l.Backend.(*instance).spills.list(l.options.FS))
}

func (l *logs) reclaimUntil(what string, done func() bool) {
	l.tb.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if must(l.Reclaim()); time.Now().After(deadline) {
			l.tb.Fatalf("still waiting until %s; the spill files are %v", what, l.spillSizes())
		}
	}
}

func (l *logs) dropAll(group backend.GroupID) {
	l.base[group] = l.last[group]
	l.batch.Updates = append(l.batch.Updates, backend.Update{Group: group, State: &backend.State{Group: group, Base: backend.Position{Index: l.last[group], Term: 1}}})
	check(l.tb, l.commit())
}

func TestALargeBatchIsWrittenOnceInTheSecondFormat(t *testing.T) {
	for format, spills := range map[int]bool{1: false, runsFormat: true} {
		l, _ := simLogs(t, withFormat(small, func() int { return format }))
		for range 20 {
			for group := range backend.GroupID(4) {
				l.add(group, 100, 1024)
			}
			check(t, l.commit())
		}
		if got := l.amplification(); spills && got > 1.25 || len(l.spillSizes()) > 0 != spills {
			t.Fatalf("in format %d, %.2f bytes were written for each of payload, and the spill files are %v", format, got, l.spillSizes())
		}
		l.readAll()
	}
}

func TestAPointerKeepsItsBytes(t *testing.T) {
	p := pointer{file: 1, offset: 4096, bytes: 300, entries: 2, sum: runSum(entryKey(1, 2), []byte("run"))}
	if got, ok := decodePointer(p.append(nil)); fmt.Sprintf("%x", p.append(nil)) != "00018020ac0202ebd8d3e905" || !ok || got != p {
		t.Fatalf("%x reads as %+v", p.append(nil), got)
	}
}

// pinned returns logs in which each spill file has a little of group 1, and much of group 2 that has been dropped.
func pinned(t *testing.T, harm func(*logs)) *logs {
	l, _ := simLogs(t, spilling)
	for range 30 {
		l.add(1, 1, 100)
		l.add(2, 30, 1024)
		check(t, l.commit())
	}
	harm(l)
	l.dropAll(2)
	return l
}

func TestASlowGroupPinsNoSpillFileWhileItIsRead(t *testing.T) {
	l := pinned(t, func(*logs) {})
	l.reclaimUntil("one small file is left", func() bool {
		l.readAll()
		sizes := l.spillSizes()
		for _, size := range sizes {
			return len(sizes) == 1 && size <= 2*disk.PageBytes
		}
		return false
	})
	check(t, l.Close())
	l.Backend = must(spilling.Open(l.options))
	l.readAll()
	l.dropAll(1)
	l.reclaimUntil("none is left", func() bool { return len(l.spillSizes()) == 0 })
}

func TestADamagedSpilledRunIsNamedAndHoldsUpNoOther(t *testing.T) {
	l := pinned(t, func(l *logs) {
		f := must(l.options.FS.Edit(l.Backend.(*instance).spills.path(1)))
		must(f.WriteAt([]byte("harm"), 20))
		check(t, f.Close())
	})
	var culprit *backend.EntryError
	for deadline := time.Now().Add(time.Minute); culprit == nil || len(l.spillSizes()) > 2; time.Sleep(time.Millisecond) {
		if _, err := l.Reclaim(); err != nil && !errors.As(err, &culprit) || time.Now().After(deadline) {
			t.Fatalf("Reclaim gives %v, and the spill files are %v", err, l.spillSizes())
		}
	}
	if _, err := l.Entries(1, 2, 2, 1); !errors.Is(err, backend.ErrDamaged) || culprit.Group != 1 || culprit.Index != 2 {
		t.Fatalf("the entry reads as %v, and Reclaim names %v", err, culprit)
	}
	if entries := must(l.Entries(1, 3, 30, 1<<20)); len(entries) != 28 {
		t.Fatalf("%d entries follow it", len(entries))
	}
}

func TestARunThatIsCutWhileItIsMovedDoesNotReturn(t *testing.T) {
	l, _ := simLogs(t, spilling)
	for range 2 {
		l.add(1, 10, 1024)
		check(t, l.commit())
	}
	b := l.Backend.(*instance)
	var runs []movedRun
	rewinds := must(b.eachPointer(key(entryPrefix), func(k []byte, p pointer) bool {
		runs = append(runs, movedRun{append([]byte(nil), k...), p})
		return true
	}))
	copies := must(b.copyRuns(runs))
	l.cut(15)
	l.add(1, 6, 10)
	check(t, l.commit(), b.repoint(copies, rewinds))
	if entries := must(l.Entries(1, 14, 20, 1<<20)); len(copies) != 1 || len(entries[0].Data) != 1024 || len(entries[6].Data) != 10 {
		t.Fatalf("%d runs were copied, and the last entry has %d bytes", len(copies), len(entries[6].Data))
	}
}

func TestASalvageFollowsThePointersInTablesAndInTheLog(t *testing.T) {
	l, _ := simLogs(t, spilling)
	for i := range 5 {
		l.add(1, 10, 1024)
		if check(t, l.commit()); i == 2 {
			check(t, l.Backend.(backend.Flusher).Flush())
		}
	}
	check(t, l.Close())
	remains := must(spilling.Salvage(l.options))
	defer remains.Close()
	for next := uint64(3); next <= 50; {
		entries := must(remains.Entries(1, next, 50, 3000))
		if entries[0].Index != next || len(entries[0].Data) != 1024 {
			t.Fatalf("entry %d reads as %d", next, entries[0].Index)
		}
		next += uint64(len(entries))
	}
}

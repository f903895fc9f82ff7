package hashicorp

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"

	"github.com/afloat-raft/afloat"
)

type numbers struct {
	raft.FSM
	ran []int
}

func (f *numbers) Apply(log *raft.Log) any {
	n, _ := strconv.Atoi(string(log.Data))
	f.ran = append(f.ran, n)
	return n
}

// The group here does all that Submit allows: it reorders, refuses, commits after it has given up, and commits in a later term.
func TestThePipelineKeepsOrderWhateverTheGroupDoes(t *testing.T) {
	type submission struct {
		data []byte
		done func(afloat.Result, error)
	}
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			var waiting []submission
			l := newPipeline(func(req afloat.Request, done func(afloat.Result, error)) {
				waiting = append(waiting, submission{bytes.Clone(req.Command), done})
			})
			random, fsm, term := rand.New(rand.NewPCG(seed, 0)), &numbers{}, uint64(1)
			m := newMachine(fsm, &raft.Config{MaxAppendEntries: 8}, nil, l, afloat.Config{})
			l.lead(term)
			var futures []*future
			for index, leads := uint64(1), true; len(futures) < 100 || len(waiting) > 0; index++ {
				switch draw := random.IntN(100); {
				case draw < 15 && len(futures) < 100:
					futures = append(futures, l.add(command{op: opApply, data: []byte(strconv.Itoa(len(futures)))}, 0))
				case draw == 15 || !leads && draw < 30:
					if term, leads = term+1, !leads; leads {
						l.lead(term)
					} else {
						l.follow(5 * resendDelay)
					}
				case len(waiting) > 0:
					i := min(int(random.ExpFloat64()), len(waiting)-1)
					s := waiting[i]
					switch waiting = slices.Delete(waiting, i, i+1); draw % 10 {
					case 0:
						s.done(afloat.Result{}, afloat.ErrBusy)
					case 1:
						waiting = append(waiting, submission{s.data, func(afloat.Result, error) {}})
						s.done(afloat.Result{}, afloat.ErrUnknown)
					default:
						s.done(afloat.Result{}, m.Apply([]*afloat.Command{{Index: index, Term: term, Data: s.data}}))
					}
				}
				time.Sleep(resendDelay)
				synctest.Wait()
			}
			if !slices.IsSorted(fsm.ran) || len(slices.Compact(slices.Clone(fsm.ran))) != len(fsm.ran) || len(fsm.ran) == 0 {
				t.Fatalf("seed %d: the FSM has run %v", seed, fsm.ran)
			}
			for n, f := range futures {
				if err := f.Error(); err == nil && f.Response() != n || errors.Is(err, afloat.ErrUnknown) || err == raft.ErrNotLeader && slices.Contains(fsm.ran, n) {
					t.Fatalf("seed %d: command %d got %v and %v, and the FSM has run %v", seed, n, f.Response(), err, fsm.ran)
				}
			}
		})
	}
}

func TestOnlyASnapshotOfTheLeadersTermGivesUpItsCommands(t *testing.T) {
	for term, want := range map[uint64]error{1: raft.ErrRaftShutdown, 2: raft.ErrLeadershipLost} {
		l := newPipeline(func(afloat.Request, func(afloat.Result, error)) {})
		l.lead(2)
		f := l.add(command{op: opBarrier}, 0)
		var snapshot bytes.Buffer
		writeRecord(&snapshot, snapshotHeader{Position: position{Term: term}})
		err := newMachine(&numbers{}, &raft.Config{MaxAppendEntries: 8}, raft.NewInmemSnapshotStore(), l, afloat.Config{}).Restore(afloat.Point{}, &snapshot)
		if l.shutDown(); err != nil || f.Error() != want {
			t.Errorf("after a snapshot of term %d: %v, %v", term, err, f.Error())
		}
	}
}

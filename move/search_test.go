package move

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route"
)

// search runs the real movers of three groups on one goroutine, so that a seed repeats its run. Before each read or
// write, a group may be recovered from an earlier state, another mover may run, or the present one may die, with its
// entry still on the way.
type search struct {
	*pair
	rng *rand.Rand
	// lags means that clocks can be an hour behind. revives means that a recovery can return to a history that an
	// earlier one has replaced.
	lags, revives bool
	recoveries    int // how many are left
	odds, steps   int
	telling       bool
	calm          bool
	depth         int
	earlier       map[afloat.GroupID][][]byte
	late          []func()
	story         []string
	broken        string
}

const searchGroups = 3

var errDied = errors.New("the mover has died")

func (s *search) tell(format string, args ...any) {
	if !s.telling {
		return
	}
	s.story = append(s.story, strings.Repeat("  ", s.depth)+fmt.Sprintf(format, args...))
}

func (s *search) anyGroup() afloat.GroupID { return afloat.GroupID(1 + s.rng.IntN(searchGroups)) }

func (*search) Map(context.Context) (route.Map, error) { return route.Map{Founded: searchGroups}, nil }

func (s *search) State(ctx context.Context, group afloat.GroupID) ([]byte, error) {
	s.disturb()
	return s.pair.State(ctx, group)
}

func (s *search) Step(_ context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	if s.disturb(); !s.calm && s.rng.IntN(20) == 0 {
		s.late = append(s.late, func() { s.apply(group, req.Command) })
		return nil, errDied
	}
	return s.apply(group, req.Command), nil
}

var stepNames = strings.Fields("- give claim freeze commit undo finish open page activate drop sweep settle reclaim learn adopt reopen raise")

func (s *search) apply(group afloat.GroupID, command []byte) []byte {
	r := s.replicas[group]
	result, _ := r.Apply(1, command)
	r.Written()
	s.earlier[group] = append(s.earlier[group], r.Encoded())
	if s.telling {
		var e entry
		var a answer
		_, _ = cbor.Unmarshal(command, &e), cbor.Unmarshal(result, &a)
		st := r.State()
		s.tell("%d %s peer %d #%d %v -> %d: owns %v doubt %v out %v in %v moves %v", group, stepNames[e.Step], e.Peer, e.Attempt, within(e.Moves, []route.Range{{}}), a.Verdict, st.owns(route.Range{}), st.InDoubt, st.Out, st.In, within(st.Moves, []route.Range{{}}))
	}
	if servers := s.servers(); len(servers) > 1 && s.broken == "" {
		s.broken = fmt.Sprintf("groups %v serve the slot", servers)
		s.tell("BROKEN")
	}
	return result
}

// servers returns the groups that serve slot 0.
func (s *search) servers() (groups []afloat.GroupID) {
	for group := afloat.GroupID(1); group <= searchGroups; group++ {
		st := s.replicas[group].State()
		if route.Touched(st.Serving(), route.Range{}) || st.Version == 0 && !st.InDoubt && group == 1 {
			groups = append(groups, group)
		}
	}
	return groups
}

func (s *search) disturb() {
	s.steps++
	switch n := s.rng.IntN(40); {
	case s.calm:
	case s.rng.IntN(s.odds) == 0 && s.recoveries > 0 && s.steps > 12:
		s.recover(s.anyGroup())
	case n == 1 && len(s.late) > 0:
		i := s.rng.IntN(len(s.late))
		deliver := s.late[i]
		s.late = append(s.late[:i], s.late[i+1:]...)
		s.tell("late:")
		deliver()
	case n < 6 && s.depth < 3:
		for range 1 + s.rng.IntN(4) {
			s.work(s.anyGroup())
		}
	}
}

func (s *search) recover(group afloat.GroupID) {
	s.recoveries--
	i := s.rng.IntN(len(s.earlier[group]))
	origin := Doubt(s.earlier[group][i], searchGroups)
	if !s.revives {
		s.earlier[group] = nil
	}
	s.earlier[group] = append(s.earlier[group], origin)
	s.replicas[group].Close()
	s.load(group, origin)
	st := s.replicas[group].State()
	s.tell("RECOVER %d: owns %v out %v in %v moves %v", group, st.owns(route.Range{}), st.Out, st.In, within(st.Moves, []route.Range{{}}))
}

// work does what a group's mover or its operator would do next.
func (s *search) work(group afloat.GroupID) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	s.depth++
	defer func() { s.depth-- }()
	r := s.replicas[group]
	a := attempt{writer: writer{groups: s}, replica: r}
	switch st := r.State(); { // Any of these may fail, and is tried again later.
	case st.InDoubt && len(st.Trash) == 0:
		now := time.Unix(1_800_000_000+int64(s.steps)*10, 0)
		if s.lags && s.rng.IntN(2) == 0 {
			now = now.Add(-time.Hour * time.Duration(1+s.rng.IntN(100)))
		}
		s.tell("mover of %d settles", group)
		_, _, _ = a.settle(ctx, group, now, nil)
	case len(st.Trash) > 0 && (st.InDoubt || st.Out.Phase != Frozen && st.Out.Phase != Given):
		_, _ = a.write(ctx, group, entry{Step: sweep})
	case st.Out.Phase != Idle:
		_ = a.run(ctx, map[bool]error{true: errDied}[s.rng.IntN(6) == 0])
	case st.awaitsOperator():
		m := NewMover(slog.New(slog.DiscardHandler))
		m.groups = s
		_ = m.Reopen(ctx, group, st.closure())
	case !s.calm:
		if st.owns(route.Range{}) || st.Version == 0 && group == 1 {
			_, _ = a.write(ctx, group, entry{Step: give, Peer: (group+afloat.GroupID(s.rng.IntN(2)))%searchGroups + 1, Founded: searchGroups})
		}
	}
}

func (s *search) run() {
	for group := afloat.GroupID(1); group <= searchGroups; group++ {
		s.load(group, nil)
		s.earlier[group] = [][]byte{nil}
	}
	for n := 0; n < 200 && (s.recoveries > 0 || s.rng.IntN(5) > 0) && s.broken == ""; n++ {
		s.work(s.anyGroup())
	}
	s.calm = true
	s.tell("CALM")
	for _, deliver := range s.late {
		deliver()
	}
	for n := 0; n < 90 && s.broken == ""; n++ {
		s.work(afloat.GroupID(1 + n%searchGroups))
	}
	if servers := s.servers(); len(servers) != 1 && s.broken == "" {
		s.broken = fmt.Sprintf("in the end, groups %v serve the slot", servers)
	}
}

func TestSearch(t *testing.T) {
	n, _ := strconv.Atoi(os.Getenv("SEEDS"))
	for mode := 2; mode < 4; mode++ {
		t.Run(fmt.Sprint("lags ", mode&1 != 0, " revives ", mode&2 != 0), func(t *testing.T) {
			t.Parallel()
			counts, best := map[string]int{}, map[string][]string{}
			synctest.Test(t, func(t *testing.T) {
				for seed := range uint64(n) {
					run := func(telling bool) *search {
						s := &search{pair: newPair(t), rng: rand.New(rand.NewPCG(seed, 0)), lags: mode&1 != 0, revives: mode&2 != 0, recoveries: 1 + int(seed%8), odds: 4 << (seed / 8 % 4), telling: telling, earlier: map[afloat.GroupID][][]byte{}}
						s.run()
						return s
					}
					if s := run(false); s.broken != "" {
						s = run(true)
						kind := fmt.Sprint(s.broken[:2], 1+seed%8)
						counts[kind]++
						if k := kind[:2]; best[k] == nil || len(s.story) < len(best[k]) {
							best[k] = append(s.story, fmt.Sprint(seed, s.broken))
						}
					}
				}
			})
			t.Log(counts)
			for k, story := range best {
				os.WriteFile(fmt.Sprint(os.Getenv("W"), "/story-", mode, k), []byte(strings.Join(story, "\n")), 0o600)
			}
		})
	}
}

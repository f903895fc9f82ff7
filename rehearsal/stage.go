package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/fork"
)

// lease is how long a host keeps its trial copies of groups without a call from the rehearsal's controller, [Run].
const lease = 3 * time.Minute

// Stage is a host's part in rehearsals, which try the next application level on copies of live groups. It holds the
// copies of one rehearsal at a time, and is safe for concurrent use.
type Stage struct {
	host  *afloat.Host
	kinds []afloat.Kind

	sweeping sync.WaitGroup

	mu      sync.Mutex
	session *session
	closed  bool
}

// NewStage returns the stage of a host that was started with the given kinds. Package fleet gives every host one. It
// deletes any copies of states that a process which was killed during a rehearsal has left behind.
func NewStage(host *afloat.Host, kinds []afloat.Kind) *Stage {
	s := &Stage{host: host, kinds: kinds}
	if cannotFork() == "" {
		s.sweeping.Go(func() {
			if scratch, err := newScratch(); err == nil {
				scratch.Close()
			}
		})
	}
	return s
}

// Request is a call from a rehearsal's controller to a host. Pass it to [Stage.Serve] there. Its fields are not for
// other programs.
type Request struct {
	// Session identifies the set of trial copies that the request is for, and the request then has one of Start, Round
	// and End. If Session is 0, the request asks for the replicas that the host could copy.
	Session uint64 `json:"session,string,omitzero"`
	Start   *start `json:"start,omitempty"`
	Round   *round `json:"round,omitempty"`
	End     bool   `json:"end,omitempty"`
	// Recent also asks, with Session 0, how many commands each of those replicas could repeat.
	Recent bool `json:"recent,omitempty"`
}

// Reply is the answer to a [Request]. Its fields are not for other programs.
type Reply struct {
	// Cannot says why the host can make no trial copy of a group, or is "".
	Cannot   string      `json:"cannot,omitempty"`
	Replicas []candidate `json:"replicas,omitempty"`
	// Loading means that the trial copies of the groups are still being made.
	Loading bool                        `json:"loading,omitempty"`
	Forks   map[afloat.GroupID]progress `json:"forks,omitempty"`
	// Rules has the names of the application's rules, such as its commands, for each kind of state machine that the
	// program can rehearse.
	Rules map[string][]string `json:"rules,omitempty"`
}

// candidate is a replica whose host's build supports a higher application level than its group has.
type candidate struct {
	Group afloat.GroupID `json:"group"`
	Raise
	Applied uint64 `json:"applied"`
	Leads   bool   `json:"leads,omitempty"`
	// Recent counts the commands in the replica's log that a copy could repeat. Unless it is 0, a copy is given those,
	// and not the live log. Whole means that the group has had no others, and holds next to no data. Both need [Request.Recent].
	Recent int  `json:"recent,omitempty"`
	Whole  bool `json:"whole,omitempty"`
}

// start names the groups to copy, each with the application level to try on the copy.
type start struct {
	Groups   []candidate `json:"groups"`
	MaxBytes int64       `json:"max_bytes"`
	// Insists means that the copies run at the host's own priority, since they have starved at the lowest.
	Insists bool `json:"insists,omitempty"`
}

// round asks a host to run more of the live log through its copies of groups. If Last is set, the copies also compute
// checksums of their states.
type round struct {
	Spans map[afloat.GroupID]span `json:"spans,omitempty"`
	Last  bool                    `json:"last,omitempty"`
}

// span asks a trial copy of a group to run up to the entry UpTo. Entries after After run at the next application level.
// All copies of a group get the same span, so that they can be compared.
type span struct {
	After uint64 `json:"after"`
	UpTo  uint64 `json:"up_to"`
}

// Serve answers a request from a rehearsal's controller. A new rehearsal ends any earlier one on this host.
func (s *Stage) Serve(ctx context.Context, req Request) (Reply, error) {
	if req.Session == 0 {
		reply, err := s.survey(ctx)
		if req.Recent {
			s.countRecent(ctx, reply.Replicas)
		}
		return reply, err
	}
	s.mu.Lock()
	if req.Start != nil && !s.closed && cannotFork() == "" {
		s.session.close()
		s.session = startSession(s.host, req.Session, req.Start)
	}
	current := s.session
	s.mu.Unlock()
	switch {
	case current == nil || current.id != req.Session:
		return Reply{}, errors.New("the host has restarted, or another rehearsal has begun on it")
	case req.End:
		current.close()
		return Reply{}, nil
	}
	return current.run(cmp.Or(req.Round, &round{}))
}

// Close ends the host's trial copies of groups, and deletes their files.
func (s *Stage) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.sweeping.Wait()
	s.session.close()
}

func cannotFork() string {
	if !fork.Linked.Load() || fork.IsThisProcess() {
		return fmt.Sprintf("the program does not call replay.Main, which runs forks when it is started with %s", fork.Argument)
	}
	return ""
}

func (s *Stage) survey(ctx context.Context) (Reply, error) {
	groups, err := s.host.Groups(ctx)
	reply := Reply{Cannot: cannotFork()}
	for i := range groups {
		g := &groups[i]
		k := slices.IndexFunc(s.kinds, func(k afloat.Kind) bool { return k.Name == g.Kind })
		if k >= 0 && g.Level.App != 0 && s.kinds[k].Level > g.Level.App && g.Stopped == "" && !g.OnProbation {
			raise := Raise{Kind: g.Kind, From: g.Level.App, To: s.kinds[k].Level}
			reply.Replicas = append(reply.Replicas, candidate{Group: g.Group, Raise: raise, Applied: g.Applied, Leads: g.Leader == s.host.ID()})
		}
	}
	return reply, err
}

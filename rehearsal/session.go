package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/fork"
)

const (
	// tailBytes limits the live entries that are buffered for a host's trial copies of groups. A copy that falls
	// further behind ends once it has run the buffered ones.
	tailBytes = 64 << 20
	// diskFactor is how many times [Options.MaxBytes] the state of a kind on disk may take.
	diskFactor = 4
	// A state may take 1/freeRoomDivisor of the free disk space. The scratch folder holds it three times, and a
	// database needs room to compact.
	freeRoomDivisor = 10
	// copyRate is how many bytes of state a host writes out in a second. That is the only part of the work that runs at
	// the host's own priority. At twice this rate, the p99 of writes rose by over a quarter: see
	// journal/design/rehearsal.md.
	copyRate = 16 << 20
	// loadTime is the timeout for making a host's trial copies of groups, and roundTime for running one round of
	// entries through them.
	loadTime, roundTime = 10 * time.Minute, 90 * time.Second
	// Once a round of entries has taken roundBudget, its remaining groups are left for the next round, so that trial
	// copies which are starved of CPU do not seem to hang.
	roundBudget = 10 * time.Second
)

// progress is how far one group's trial copy on one host has come, and what it has found.
type progress struct {
	// Applied is the last entry that the trial copy has run, and Available the last that is buffered for it. Final
	// means that no more will be buffered.
	Applied   uint64 `json:"applied"`
	Available uint64 `json:"available"`
	Final     bool   `json:"final,omitempty"`
	// Findings are the differences and faults that the last round of entries has shown.
	Findings fork.Findings `json:"findings"`
	Control  outcome       `json:"control"`
	Trial    outcome       `json:"trial"`
	// Comparable means that the group's state machine gives equal checksums for equal states, so copies on different
	// hosts can be compared by them.
	Comparable bool `json:"comparable,omitempty"`
	// Ended says why the trial copy has ended, or is "". Lasting means that another try would end in the same way.
	Ended   string `json:"ended,omitempty"`
	Lasting bool   `json:"lasting,omitempty"`
	// Starved means that the copy has ended because it got too little processor time at the lowest priority.
	Starved bool `json:"starved,omitempty"`
}

// outcome has the hashes by which a group's trial copies on different hosts are compared.
type outcome struct {
	Digests  map[string]uint64 `json:"digests,omitempty"`
	Checksum string            `json:"checksum,omitempty"`
}

// forked is one group's trial copy on this host. It runs in two processes: the control at the live application level,
// and the trial at the next.
type forked struct {
	Group afloat.GroupID
	Raise
	progress
	// tail has the entries that the copy is to run. repeats means that those are recent commands, and not the live log.
	tail    entrySource
	repeats bool
	// weight is how much each byte of the copy counts against the rehearsal's size limit, session.room.
	weight int64
}

// entrySource is an [afloat.Tail], or a log that stands in for one.
type entrySource interface {
	Last() (index uint64, ended bool)
	Take(upTo uint64) []backend.Entry
	Close()
}

// session is the trial copies of groups that one rehearsal has on one host.
type session struct {
	id     uint64
	host   *afloat.Host
	cancel context.CancelFunc
	expiry *time.Timer
	// loaded is closed once the copies of the groups are made, and done once all is cleaned up.
	loaded, done chan struct{}

	// mu is held while a round of entries runs. Until loaded is closed, the fields below belong to the goroutine that
	// copies the groups.
	mu             sync.Mutex
	over           bool
	cannot         error
	control, trial *fork.Process
	forks          []*forked
	// room is how many weighted bytes the copies of the groups may still take under [Options.MaxBytes]. freeRoom is how
	// many bytes the disk still allows.
	room, freeRoom int64
}

func startSession(host *afloat.Host, id uint64, plan *start) *session {
	ctx, cancel := context.WithCancel(context.Background())
	s := &session{id: id, host: host, cancel: cancel, expiry: time.AfterFunc(lease, cancel), loaded: make(chan struct{}), done: make(chan struct{})}
	s.room = diskFactor * min(plan.MaxBytes, 1<<50)
	go func() {
		defer close(s.done)
		draft, err := newScratch()
		if s.cannot = err; err == nil {
			defer draft.Close()
			s.cannot = s.load(ctx, draft.Path, plan.Groups, !plan.Insists)
		}
		close(s.loaded)
		<-ctx.Done()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.over = true
		for _, f := range s.forks {
			f.end("")
		}
		for _, p := range []*fork.Process{s.control, s.trial} {
			if p != nil {
				p.Close()
			}
		}
	}()
	return s
}

// newScratch creates a scratch folder. It also deletes those that killed hosts have left behind.
func newScratch() (*disk.Draft, error) { return disk.NewDraft(os.TempDir(), "afloat-rehearsal-") }

// close ends the session, and waits until it is cleaned up. s may be nil.
func (s *session) close() {
	if s != nil {
		s.expiry.Stop()
		s.cancel()
		<-s.done
	}
}

func (s *session) load(ctx context.Context, dir string, groups []candidate, yields bool) error {
	free, err := disk.OS().Free(dir)
	s.freeRoom = free / freeRoomDivisor
	for _, p := range []**fork.Process{&s.control, &s.trial} {
		var own string
		if err == nil {
			own, err = os.MkdirTemp(dir, "")
		}
		if err == nil {
			*p, err = fork.Start(ctx, own, yields)
		}
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, loadTime)
	defer cancel()
	for _, c := range groups {
		f := &forked{Group: c.Group, Raise: c.Raise, repeats: c.Recent > 0}
		if s.forks = append(s.forks, f); s.isStarved() {
			continue
		} else if s.trial.Kinds[c.Kind].Level < c.To {
			f.giveUp(fmt.Sprintf("the program does not give replay the kind %q at level %d", c.Kind, c.To))
		} else if err := s.makeFork(ctx, f, dir, tailBytes/len(groups)); errors.Is(err, errNoRoom) {
			f.giveUp(err.Error())
		} else if err != nil {
			f.end(err.Error())
		}
	}
	return nil
}

// makeFork copies a group's state into two processes: the control, which stays at the live application level, and the
// trial, which runs the next. It writes the state to a file first, so that the replica does not wait for a process of
// low priority.
func (s *session) makeFork(ctx context.Context, f *forked, dir string, tailBytes int) (err error) {
	group := s.host.Group(f.Group)
	if f.weight = diskFactor; s.trial.Kinds[f.Kind].OnDisk {
		f.weight = 1
	}
	var recent []backend.Entry
	if f.repeats {
		if recent, _, err = group.RecentCommands(ctx, maxRoundEntries, recentBytes); err != nil {
			return err
		}
	} else {
		tail, err := group.Tail(ctx, tailBytes)
		if err != nil {
			return err
		}
		f.tail = tail
	}
	file, err := os.CreateTemp(dir, "state-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	saved, err := group.Backup(ctx, &stateWriter{Writer: file, left: min(s.room/f.weight, s.freeRoom)}, 0)
	if err = errors.Join(err, file.Close()); errors.Is(err, errNoRoom) {
		return errNoRoom
	} else if err != nil {
		return err
	}
	s.spend(f, saved.Bytes)
	f.Applied, f.Comparable = saved.Index, s.trial.Kinds[f.Kind].Comparable
	state := fork.State{Kind: saved.Kind, File: file.Name(), Header: backend.Snapshot{
		Position: backend.Position{Index: saved.Index, Term: saved.Term}, Levels: backend.Levels{Active: saved.Level, Pending: saved.Level}, Blob: 1, Size: saved.Bytes,
	}}
	if f.repeats {
		f.tail = newRepeats(recent, state.Header.Position)
	}
	deadline, _ := ctx.Deadline()
	for _, p := range []*fork.Process{s.control, s.trial} {
		if fault := p.Load(f.Group, state, time.Until(deadline)).Stopped; s.isStarved() {
			break
		} else if fault != nil {
			f.giveUp("its state could not be restored: " + fault.Detail)
			break
		}
	}
	return nil
}

// isStarved reports whether one of the two processes has ended for lack of processor time, and with it all copies.
func (s *session) isStarved() bool { return s.control.Starved() || s.trial.Starved() }

// spend counts some bytes of a group's trial copy against the limits on size, and reports whether there is room left.
func (s *session) spend(f *forked, bytes int64) bool {
	s.room, s.freeRoom = s.room-f.weight*bytes, s.freeRoom-bytes
	return s.room > 0 && s.freeRoom > 0
}

var errNoRoom = errors.New("its state is larger than --max-bytes, or than a tenth of the free room under TMPDIR")

// stateWriter writes a state at no more than copyRate, and fails with errNoRoom once it exceeds left bytes.
type stateWriter struct {
	io.Writer
	left int64
	due  time.Time
}

func (w *stateWriter) Write(p []byte) (int, error) {
	if w.left -= int64(len(p)); w.left < 0 {
		return 0, errNoRoom
	}
	time.Sleep(time.Until(w.due))
	w.due = time.Now().Add(time.Duration(len(p)) * time.Second / copyRate)
	return w.Writer.Write(p)
}

func (f *forked) end(why string) {
	if f.Ended = cmp.Or(f.Ended, why); f.tail != nil {
		f.tail.Close()
	}
}

func (f *forked) giveUp(why string) {
	f.Lasting = true
	f.end(why)
}

func (s *session) run(r *round) (Reply, error) {
	s.expiry.Reset(lease)
	select {
	case <-s.loaded:
	case <-time.After(time.Second):
		return Reply{Loading: true}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.over:
		return Reply{}, errors.New("the host has ended its forks")
	case s.cannot != nil:
		return Reply{Cannot: s.cannot.Error()}, nil //nolint:nilerr // It is an answer, and no failure of the call.
	}
	reply := Reply{Forks: map[afloat.GroupID]progress{}, Rules: map[string][]string{}}
	began, failed := time.Now(), false
	for _, f := range s.forks {
		f.Findings = fork.Findings{}
		if span, asked := r.Spans[f.Group]; asked && f.Ended == "" && !failed && !s.isStarved() && time.Since(began) < roundBudget { // After a fault the trial's process may be gone.
			s.advance(f, span, r.Last, began.Add(roundTime))
			failed = len(f.Findings.Faults) > 0 && f.Ended != ""
		}
	}
	for _, f := range s.forks {
		if f.Ended == "" && s.isStarved() {
			f.Starved = true
			f.end("a host's other work has left its forks no processor time")
		}
		if f.Ended == "" {
			f.Available, f.Final = f.tail.Last()
			f.Available = max(f.Available, f.Applied)
		}
		reply.Forks[f.Group], reply.Rules[f.Kind] = f.progress, s.trial.Kinds[f.Kind].Rules
	}
	return reply, nil
}

// advance runs a span of entries through a group's copy twice: in the control process at the live application level,
// and then in the trial process at the next.
func (s *session) advance(f *forked, span span, last bool, deadline time.Time) {
	batch := fork.Batch{After: span.After, Entries: f.tail.Take(span.UpTo), Repeats: f.repeats}
	batch.Entries = slices.DeleteFunc(batch.Entries, func(e backend.Entry) bool { return e.Index <= f.Applied })
	run := func(p *fork.Process, into *outcome, deadline time.Time) (r fork.Reply) {
		if r = p.Run(f.Group, batch, time.Until(deadline)); r.Stopped == nil && last {
			sum := p.Sum(f.Group, time.Until(deadline))
			r.Checksum, r.Stopped = sum.Checksum, sum.Stopped
		}
		*into = outcome{r.Digests, r.Checksum}
		return r
	}
	control := run(s.control, &f.Control, time.Now().Add(time.Until(deadline)/3)) // So the trial has at least twice as long.
	if s.isStarved() {
		return
	} else if control.Stopped != nil {
		f.end("a fork has failed at the live level: " + control.Stopped.Detail)
		return
	}
	batch.Level, batch.Expected = f.To, control.Steps
	trial := run(s.trial, &f.Trial, deadline)
	if f.Findings = trial.Findings; s.isStarved() {
		return
	} else if trial.Stopped != nil {
		f.Findings.AddFault(*trial.Stopped)
		f.end(string(trial.Stopped.Sort))
	}
	for _, e := range batch.Entries {
		if f.Applied = e.Index; !s.spend(f, int64(len(e.Data))) {
			f.tail.Close()
		}
	}
}

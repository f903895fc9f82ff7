package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/runs"
)

// notebook is a store that has had one run, and is behind a note of any other.
type notebook struct {
	mu    sync.Mutex
	own   runs.Point
	notes runs.Notes
	saved atomic.Int64 // how many peers the last save had notes of
}

func newNotebook(store uint64, notes runs.Notes) *notebook {
	return &notebook{own: runs.Point{Store: store, Run: 1, Generation: 1}, notes: notes}
}

func (n *notebook) use(o *Options, l *limits) {
	l.noteTimeout, l.noteInterval = time.Hour, time.Hour
	o.Notebook, o.Identity = n, &cluster{}
	o.Behind = func(backend.HostID, []runs.Point) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.own.Store = 0
	}
}

func (n *notebook) foundOld() bool {
	own, _ := n.Reached()
	return own.Store == 0
}

func (n *notebook) Reached() (runs.Point, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.own, true
}

func (n *notebook) IsBehind(notes []runs.Point) bool {
	own, _ := n.Reached()
	return slices.ContainsFunc(notes, func(p runs.Point) bool { return p.Store == own.Store && p.Run != own.Run })
}

func (n *notebook) NotesOf(peer backend.HostID) []runs.Point {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.notes[peer])
}

func (n *notebook) NotePeer(peer backend.HostID, p runs.Point, shown []runs.Point) runs.Change {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.notes.Take(peer, p, shown)
}

func (*notebook) Ancestry() runs.Ancestry { return runs.Ancestry{} }

func (n *notebook) SavePeerNotes() error {
	time.Sleep(20 * time.Millisecond)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.saved.Store(int64(len(n.notes)))
	return nil
}

// cluster is an Identity that is settled.
type cluster struct{ Identity }

func (*cluster) ClusterID() uint64 { return 7 }

func TestANewRunIsNotedDurablyBeforeItsFirstMessageIsDelivered(t *testing.T) {
	for name, dialect := range map[string]setting{"v1": old, "v2": plain} {
		t.Run(name, func(t *testing.T) {
			sender, reader := newNotebook(11, runs.Notes{}), newNotebook(22, runs.Notes{})
			a, b := pair(t, both(dialect, sender.use), both(reader.use, func(o *Options, _ *limits) {
				deliver := o.Deliver
				o.Deliver = func(msgs []raft.Message) {
					if reader.saved.Load() == 0 {
						t.Error("a message came before the note was saved")
					}
					deliver(msgs)
				}
			}))
			a.reach(t, b, raft.MsgVote)
			if got := reader.NotesOf(1); !slices.Equal(got, []runs.Point{sender.own}) {
				t.Errorf("the notes are %v, want %v", got, sender.own)
			}
		})
	}
}

// A copy of host 2 has met a copy of host 1 in a drill, and then calls the real host 1.
func TestOnlyAPeerThatWasDialledShowsAStoreToBeOld(t *testing.T) {
	book := newNotebook(11, runs.Notes{})
	a, b := pair(t, book.use, newNotebook(22, runs.Notes{}).use)
	drill := newHost(t, 2, newNotebook(22, runs.Notes{1: {{Store: 11, Run: 2}}}).use)
	drill.SetPeer(1, a.addr)
	if drill.Greet(t.Context(), 1) == nil {
		t.Error("the copy is not refused")
	}
	eventually(t, "host 1 asks the real host 2", func() bool { return drill.Greet(t.Context(), 1) == nil || b.link().Connected })
	if book.foundOld() {
		t.Error("the copy is believed")
	}
}

func TestTwoHostsThatKnowEachOtherToBeOldBothLearnIt(t *testing.T) {
	first, second := newNotebook(11, runs.Notes{2: {{Store: 22, Run: 2}}}), newNotebook(22, runs.Notes{1: {{Store: 11, Run: 2}}})
	a, b := pair(t, first.use, second.use)
	if a.reach(t, b, raft.MsgVote); !first.foundOld() || !second.foundOld() {
		t.Errorf("a message has passed; found old: %v and %v", first.foundOld(), second.foundOld())
	}
}

func TestAPeerThatHasRebootedCatchesRestoredMemoryByItsNotes(t *testing.T) {
	var caught atomic.Bool
	a, _ := pair(t, both(newNotebook(11, runs.Notes{}).use, func(o *Options, _ *limits) { o.PutBack = func(error) { caught.Store(true) } }),
		newNotebook(22, runs.Notes{1: {{Store: 11, Run: 1, Generation: 1, Sequence: 1}}}).use)
	if err := a.Greet(t.Context(), 2); err == nil || !caught.Load() {
		t.Errorf("the handshake ends with %v; caught: %v", err, caught.Load())
	}
}

// A host that is being refilled is asked again and again, while its snapshot is on the bulk lane.
func TestAStoreThatIsNotAcceptedGivesNoAnswerAndKeepsItsConnectionsWhileItIsAsked(t *testing.T) {
	var accepted atomic.Bool
	a, b := pair(t, newNotebook(1, runs.Notes{}).use, both(newNotebook(2, runs.Notes{}).use, func(o *Options, _ *limits) { o.Accepted = accepted.Load }))
	a.reach(t, b, raft.MsgChunk)
	bulk := func() *conn {
		p := b.peer(a.opts.Host)
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.lanes[bulkLane].current
	}
	before := bulk()
	for range 10 {
		if _, ok := a.AskForNotesPatiently(b.opts.Host); ok {
			t.Fatal("a store that is not accepted has answered")
		}
	}
	if before == nil || bulk() != before {
		t.Fatal("a question has replaced the connection")
	}
	accepted.Store(true)
	eventually(t, "the accepted store answers", func() bool { _, ok := a.AskForNotesPatiently(b.opts.Host); return ok })
}

// Builds before 4e5f285d keep no notes, so an old disk among them would go unnoticed.
func TestAPeerThatKeepsNoNotesIsRefusedByTheNameOfTheBuildThatItNeeds(t *testing.T) {
	keeper := newNotebook(11, runs.Notes{}).use
	a, b := pair(t, keeper, plain)
	requireRefused(t, a, b, a, "host 2 runs a build from before 4e5f285d")
	a, b = pair(t, plain, keeper)
	requireRefused(t, a, b, a, "host 1 runs a build from before 4e5f285d")
}

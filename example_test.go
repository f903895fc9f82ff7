package afloat_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/afloat-raft/afloat"
)

// tickets is a state machine that hands out numbers.
type tickets struct{ last int }

func (t *tickets) Apply(batch []*afloat.Command) error {
	for _, cmd := range batch {
		t.last++
		cmd.Result = fmt.Append(nil, t.last)
	}
	return nil
}

func (t *tickets) Query(context.Context, []byte) ([]byte, error) { return fmt.Append(nil, t.last), nil }
func (t *tickets) Restore(_ afloat.Point, r io.Reader) error {
	_, err := fmt.Fscan(r, &t.last)
	return err
}
func (t *tickets) Snapshot(afloat.Point) func(io.Writer) error {
	last := t.last // captured now, written while Apply goes on
	return func(w io.Writer) error { _, err := fmt.Fprint(w, last); return err }
}

// startTickets starts hosts 1 to n in this process, and founds a group on them.
// It returns each host's handle on that group.
func startTickets(n afloat.HostID) (groups []*afloat.Group, stop func()) {
	dir := must(os.MkdirTemp("", "tickets"))
	kind := afloat.Kind{Name: "tickets", Level: 2, New: func(afloat.GroupID) afloat.StateMachine { return &tickets{} }}
	var hosts []*afloat.Host
	var founders []afloat.HostID
	for id := afloat.HostID(1); id <= n; id++ {
		founders = append(founders, id)
		hosts = append(hosts, must(afloat.Start(afloat.Config{
			ID: id, Dir: fmt.Sprint(dir, "/host-", id),
			Kinds: []afloat.Kind{kind},
		})))
	}
	for _, host := range hosts {
		for _, peer := range hosts { // Config.Peers does this where the addresses are known beforehand
			host.SetPeer(peer.ID(), peer.Addr())
		}
		groups = append(groups, host.Group(1))
	}
	must(0, hosts[0].Init(context.Background()))
	must(hosts[0].Create(context.Background(), 1, "tickets", founders...))
	return groups, func() {
		for _, host := range hosts {
			host.Close()
			afloat.ForgetMark(afloat.Config{Dir: fmt.Sprint(dir, "/host-", host.ID())}) // since the store is thrown away
		}
		os.RemoveAll(dir)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// Any host takes a write, and a read on any host sees it.
func Example() {
	ctx := context.Background()
	groups, stop := startTickets(3)
	defer stop()

	fmt.Printf("host 2 drew ticket %s\n", must(groups[1].Propose(ctx, []byte("draw"))))
	fmt.Printf("host 3 sees ticket %s\n", must(groups[2].Read(ctx, nil)))
	// Output:
	// host 2 drew ticket 1
	// host 3 sees ticket 1
}

// A session retries a write through elections and overload, and it takes effect once.
func ExampleSession() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	groups, stop := startTickets(3)
	defer stop()

	switch ticket, err := groups[1].NewSession().Propose(ctx, []byte("draw")); {
	case errors.Is(err, afloat.ErrNotApplied):
		fmt.Println("no ticket was drawn:", err)
	case err != nil:
		fmt.Println("a ticket may have been drawn:", err)
	default:
		fmt.Printf("ticket %s\n", ticket)
	}
	// Output: ticket 1
}

// A prepared request takes effect once, even if it is sent again through another host.
func ExampleSession_Prepare() {
	ctx := context.Background()
	groups, stop := startTickets(3)
	defer stop()

	session := groups[0].NewSession()
	draw := must(session.Prepare(ctx, afloat.Request{Command: []byte("draw")}))
	fmt.Printf("first attempt: %s\n", must(session.Do(ctx, draw)).Data)
	fmt.Printf("retry: %s\n", must(groups[1].Do(ctx, draw)).Data)
	session.Release(draw.ID)
	fmt.Printf("next request: %s\n", must(session.Propose(ctx, []byte("draw"))))
	// Output:
	// first attempt: 1
	// retry: 1
	// next request: 2
}

// Writes that are in flight together share their syncs.
func ExampleGroup_Submit() {
	groups, stop := startTickets(3)
	defer stop()

	outcomes := make(chan error, 100) // with room for all, since the callback must not block
	for range cap(outcomes) {
		groups[0].Submit(afloat.Request{Command: []byte("draw")}, func(_ afloat.Result, err error) { outcomes <- err })
	}
	for range cap(outcomes) {
		if err := <-outcomes; err != nil {
			log.Fatal(err)
		}
	}
	fmt.Printf("%s\n", must(groups[0].Read(context.Background(), nil)))
	// Output: 100
}

// A command of a new level is refused whole until the group is raised to it.
func ExampleGroup_Upgrade() {
	ctx := context.Background()
	groups, stop := startTickets(1)
	defer stop()
	leader, novelty := groups[0], afloat.Request{Command: []byte("draw"), Level: 2}

	_, err := leader.Do(ctx, novelty)
	fmt.Println("refused:", errors.Is(err, afloat.ErrLevel))
	if err := leader.Upgrade(ctx, afloat.Level{Protocol: 1, App: 2}); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("ticket %s\n", must(leader.Do(ctx, novelty)).Data)
	// Output:
	// refused: true
	// ticket 1
}

package route

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/route/dispatch"
)

const (
	// patience is how long a group may go without serving a request before the client asks its other members who leads.
	// maxInFlight is the most requests that may be under way.
	patience, maxInFlight = 250 * time.Millisecond, 1 << 16
	// refreshGap is the least time between two reads of the fleet's directory. refreshTime is the timeout of
	// one.
	refreshGap, refreshTime = 250 * time.Millisecond, 2 * time.Second
	// foundingPoll is how often a host checks for the directory while its fleet is not bootstrapped yet.
	foundingPoll = 20 * time.Millisecond
)

// Client takes writes and reads to a fleet's groups, of any kind. It is safe for concurrent use, and need not be closed.
//
// It retries each request until its context ends, through elections, restarts, moves and overload. It uses this host's own replica
// if there is one, and otherwise the leader. Beyond 65,536 requests under way, it refuses more with [afloat.ErrBusy].
type Client struct {
	admin *fleet.Client
	calls *dispatch.Dispatcher[op, afloat.Result]
	// agent is nil in a process that is not a host. Such a client keeps its own copy of the fleet directory.
	agent      *fleet.Agent
	directory  atomic.Pointer[fleet.Directory]
	refreshing atomic.Bool
	summed     atomic.Pointer[summed]
	zone       atomic.Pointer[string]

	ways  sync.Map // wayID to *way
	wires sync.Map // afloat.HostID to *wire
}

func newClient(admin *fleet.Client, agent *fleet.Agent) *Client {
	c := &Client{admin: admin, agent: agent}
	c.calls = dispatch.New(protocol{c}, dispatch.Options{Name: "route", Patience: patience, MaxInFlight: maxInFlight})
	c.zone.Store(new(""))
	return c
}

// Dial returns a client for a process that is no host. It calls the hosts' admin ports, with admin's credential.
// A host gets its client from [Serve].
func Dial(ctx context.Context, admin *fleet.Client) (*Client, error) {
	c := newClient(admin, nil)
	// Any host's copy will do, since the groups serve while the directory is down.
	dir, err := admin.DirectoryCopy(ctx)
	if err != nil || len(dir.Groups) == 0 {
		dir, err = admin.Directory(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("route: %w", err)
	}
	c.directory.Store(dir)
	c.refresh(ctx, admin.Directory)
	return c, nil
}

// SetZone says where the client is, so that [Client.Peek] prefers the replicas in that zone. A host's client knows its own.
func (c *Client) SetZone(zone string) { c.zone.Store(&zone) }

// Map returns the initial division of the slots among the groups, without any later moves. On a host that does not know
// its fleet yet, it waits until the host does.
func (c *Client) Map(ctx context.Context) (Map, error) {
	dir, err := c.awaitDirectory(ctx)
	if err != nil {
		return Map{}, err
	}
	founded := len(dir.InitialGroups())
	if founded < 1 || founded > Slots {
		return Map{}, fmt.Errorf("the fleet was founded with %d groups, and slots need 1 to %d; see \"groups\" in the cluster file: %w", founded, Slots, afloat.ErrInvalid)
	}
	return Map{Founded: founded}, nil
}

// Groups returns, in order, the groups of the kind of state machine that the fleet was bootstrapped with. See
// [Client.GroupsOf].
func (c *Client) Groups(ctx context.Context) ([]afloat.GroupID, error) { return c.GroupsOf(ctx, "") }

// GroupsOf returns the groups of a kind, in order. It may lack those that were added a moment ago, or since the fleet
// directory last answered.
func (c *Client) GroupsOf(ctx context.Context, kind string) (groups []afloat.GroupID, err error) {
	if c.agent == nil {
		c.refresh(ctx, c.admin.Directory)
	}
	dir, err := c.awaitDirectory(ctx)
	if err != nil {
		return nil, err
	}
	for _, p := range dir.GroupsOf(cmp.Or(kind, dir.Kind)) {
		groups = append(groups, p.Group)
	}
	return groups, nil
}

// Do makes a write take effect once: it gives it a request id, unless it has one, and retries under that id.
// The result's Index is that of the write or a later one, so a [Client.Peek] that is given it sees the write.
//
// An error matches [afloat.ErrNotApplied] if the write has had no effect, and otherwise [afloat.ErrUnknown] or [afloat.ErrResultLost].
// A request that comes with its own id may have run in an earlier call. So its refusal matches ErrUnknown, as in [afloat.Group.Do].
func (c *Client) Do(ctx context.Context, group afloat.GroupID, req afloat.Request) (afloat.Result, error) {
	return c.write(ctx, group, req, false)
}

// Write is [Client.Do] for a write that the state machine deduplicates by itself. It adds no request id, so the write
// may be committed more than once.
func (c *Client) Write(ctx context.Context, group afloat.GroupID, req afloat.Request) ([]byte, error) {
	res, err := c.write(ctx, group, req, true)
	return res.Data, err
}

func (c *Client) write(ctx context.Context, group afloat.GroupID, req afloat.Request, repeatable bool) (afloat.Result, error) {
	req.Command = bytes.Clone(req.Command) // An attempt can outlive the call.
	res, err := c.calls.Do(ctx, &request{Op: op{ctx, call{Group: group, Write: &req}}, Write: true, Repeatable: repeatable, ID: req.ID, Bytes: len(req.Command)})
	if req.ID != (afloat.RequestID{}) {
		err = replica.OfOneAttempt(err)
	}
	return res, err
}

// Read runs a linearizable read. If the state machine fails the query, Read tries the group's other voters once before it returns that error.
func (c *Client) Read(ctx context.Context, group afloat.GroupID, query []byte) ([]byte, error) {
	res, err := c.calls.Do(ctx, &request{Op: op{ctx, call{Group: group, Query: bytes.Clone(query)}}})
	return res.Data, err
}

// Latest makes a read linearizable when it is passed as the minIndex of [Client.Peek]. The nearest replica then asks the
// leader how far it must have applied the log.
const Latest = math.MaxUint64

// Peek is [afloat.Group.PeekAfter] on the nearest replica: this host's own, else one in the client's zone, else a read-only one, else the leader.
// If that replica is down, or lags for an election timeout, another answers. With a minIndex of 0 the answer may be arbitrarily old.
func (c *Client) Peek(ctx context.Context, group afloat.GroupID, minIndex uint64, query []byte) (afloat.Result, error) {
	return c.calls.Do(ctx, &request{Op: op{ctx, call{Group: group, Query: bytes.Clone(query), Peek: true, MinIndex: minIndex}}})
}

// knownDirectory returns the client's latest copy of the directory, or nil on a host that does not know its fleet yet.
func (c *Client) knownDirectory() *fleet.Directory {
	if c.agent == nil {
		return c.directory.Load()
	}
	return c.agent.Directory()
}

func (c *Client) notFounded() error {
	return fmt.Errorf("%v: %w", c.agent.Waiting(), afloat.ErrUnavailable)
}

func (c *Client) awaitDirectory(ctx context.Context) (*fleet.Directory, error) {
	for {
		if dir := c.knownDirectory(); dir != nil {
			return dir, nil
		}
		select {
		case <-time.After(foundingPoll):
		case <-ctx.Done():
			return nil, c.notFounded()
		}
	}
}

// refresh reads the directory anew. On failure, the last copy stays in use.
func (c *Client) refresh(ctx context.Context, read func(context.Context) (*fleet.Directory, error)) {
	ctx, cancel := context.WithTimeout(ctx, refreshTime)
	defer cancel()
	if dir, err := read(ctx); err == nil {
		c.directory.Store(dir)
	}
}

// summed is a copy of the directory, with its [Client.edition].
type summed struct {
	dir *fleet.Directory
	sum uint32
}

// edition returns a checksum of the directory's version and of the hosts' addresses, which change within a version. It is
// 0 on a host that does not know its fleet yet.
func (c *Client) edition() uint32 {
	dir, last := c.knownDirectory(), c.summed.Load()
	if dir == nil {
		return 0
	} else if last == nil || last.dir != dir {
		text := fmt.Append(nil, dir.Version)
		for _, h := range dir.Hosts {
			text = fmt.Append(text, " ", h.Admin)
		}
		last = &summed{dir, crc32.ChecksumIEEE(text)}
		c.summed.Store(last)
	}
	return last.sum
}

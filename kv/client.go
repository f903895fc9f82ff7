package kv

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/route/dispatch"
)

var (
	// ErrAuth means that a server refused the password, or wanted one.
	ErrAuth = errors.New("the server refused the password")
	// ErrClosed means that the client was closed.
	ErrClosed = errors.New("the client is closed")
)

// ClientOptions describe a client. Only Addrs is required.
type ClientOptions struct {
	// Addrs are the client addresses of some hosts. The rest are learned from them.
	Addrs []string
	// TLS and Password must match the servers'.
	TLS      *tls.Config
	Password string
	// Passwords, if set, replaces Password. Each new connection tries the passwords that it returns, in order. It must
	// not block: see package kv/password.
	Passwords func() []string
	// Cluster, if set, is the only cluster whose hosts the client uses. Otherwise the client stays with the first
	// cluster that it reaches.
	Cluster afloat.ClusterID

	// Patience is how long a group may go without serving a request before the client asks its other members who leads.
	// The default is 250 ms. If a host answers nothing at all, the client waits only a quarter of that.
	Patience time.Duration
	// MaxInFlight bounds the requests under way. Beyond it they fail with afloat.ErrBusy. The default is 65,536.
	MaxInFlight int

	// Dial replaces the real network, for tests.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// Client is a Go client of the service, which talks directly to the hosts. It is safe for concurrent use, and keeps one
// connection to each host that it has needed.
//
// It retries a request until its context ends. A write carries a request id, so it takes effect at most once. A write's
// error matches afloat.ErrNotApplied only if no attempt can have taken effect, and otherwise afloat.ErrUnknown or
// afloat.ErrResultLost. Requests in flight together may take effect in any order.
//
// It stays with the cluster that it first reached. A host of another cluster counts as down, whatever its address.
type Client struct {
	options   ClientOptions
	calls     *dispatch.Dispatcher[Op, Reply]
	cluster   atomic.Uint64 // the afloat.ClusterID that it was given or first heard, or 0
	routing   atomic.Pointer[routing]
	adopting  sync.Mutex    // held while routing is replaced
	laying    sync.Mutex    // held while a route is made, or the routes are copied; a group's lock may be held before it
	epoch     time.Time     // lets a monotonic time be kept in an atomic integer
	indexLife time.Duration // each route's initial dispatch.GroupOptions.IndexLife
	local     *link         // to the host in this process, if the client belongs to that host's proxy
	stale     chan struct{} // asks for the topology to be fetched again

	life    context.Context
	end     context.CancelFunc
	mu      sync.Mutex
	links   map[string]*link
	running sync.WaitGroup

	search topologySearch
}

// Dial returns a client, once it has fetched the topology from one of the hosts.
func Dial(ctx context.Context, o ClientOptions) (*Client, error) {
	c, err := newClient(context.WithoutCancel(ctx), o, nil)
	if err != nil {
		return nil, err
	}
	if err := c.connect(ctx, c.options.Addrs); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// localAddr is a placeholder for the address of the host in this process, which is not known before that host has a
// topology.
const localAddr = "(this host)"

// newClient returns a client that cannot be used until connect has succeeded. local may be nil.
func newClient(life context.Context, o ClientOptions, local *Server) (*Client, error) {
	if local != nil {
		o.Addrs = append(slices.Clip(o.Addrs), localAddr)
	}
	if len(o.Addrs) == 0 {
		return nil, errors.New("kv: ClientOptions.Addrs must name a host")
	}
	if o.Patience < 0 || o.MaxInFlight < 0 {
		return nil, errors.New("kv: ClientOptions.Patience and MaxInFlight must not be negative")
	}
	o.Patience = min(cmp.Or(o.Patience, 250*time.Millisecond), math.MaxInt64/4) // a call may wait four times as long
	o.MaxInFlight = cmp.Or(o.MaxInFlight, 1<<16)
	if o.Dial == nil {
		o.Dial = dialTCP
	}
	c := &Client{options: o, epoch: time.Now(), stale: make(chan struct{}, 1), links: map[string]*link{}}
	c.life, c.end = context.WithCancel(life)
	c.calls = dispatch.New(protocol{c}, dispatch.Options{Name: "kv", Patience: o.Patience, MaxInFlight: o.MaxInFlight})
	c.routing.Store(&routing{topology: new(Topology)})
	c.cluster.Store(uint64(o.Cluster))
	c.search.turn = rand.N(math.MaxInt32 / 2)
	if local != nil {
		c.local = c.newLink(localAddr, local)
	}
	return c, nil
}

// connect fetches the first topology from one of some hosts.
func (c *Client) connect(ctx context.Context, addrs []string) error {
	t, err := c.fetchTopology(ctx, addrs)
	if err != nil {
		return fmt.Errorf("kv: no host told the topology: %w", err)
	}
	c.adopt(t)
	c.spawn(c.followTopology)
	return nil
}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// Topology returns the groups and hosts as the client last heard of them. It must not be changed.
func (c *Client) Topology() *Topology { return c.routing.Load().topology }

// Do runs an operation, and waits for its answer.
func (c *Client) Do(ctx context.Context, op Op) (reply Reply, err error) {
	if err := op.check(); err != nil {
		return Reply{}, err
	}
	req := op.request()
	return c.calls.Do(ctx, &req)
}

// Submit is Do without waiting, and without a goroutine. It calls done exactly
// once, perhaps before it returns. done must not block, but may call Submit.
// The end of ctx is noticed within a quarter of ClientOptions.Patience.
func (c *Client) Submit(ctx context.Context, op Op, done func(Reply, error)) {
	if err := op.check(); err != nil {
		done(Reply{}, err)
		return
	}
	req := op.request()
	c.calls.Submit(ctx, &req, done)
}

// Close ends every request under way, and the connections. It must not be called from a Submit callback.
func (c *Client) Close() error {
	c.mu.Lock()
	c.end()
	c.mu.Unlock()
	for _, r := range c.routing.Load().laid {
		r.Close()
	}
	c.running.Wait()
	return nil
}

// spawn runs f on a goroutine that Close waits for, unless the client is closed.
func (c *Client) spawn(f func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.life.Err() != nil {
		return false
	}
	c.running.Go(f)
	return true
}

func (c *Client) linkTo(addr string) *link {
	if c.local != nil && (addr == localAddr || addr == c.local.local.address()) {
		return c.local
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[addr] == nil {
		c.links[addr] = c.newLink(addr, nil)
	}
	return c.links[addr]
}

func (c *Client) newLink(addr string, local *Server) *link {
	l := &link{client: c, addr: addr, local: local}
	l.Host = dispatch.NewHost(l)
	return l
}

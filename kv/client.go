package kv

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/kv/internal/resp"
	"github.com/afloat-raft/afloat/route/dispatch"
)

// Two fetches of the topology are at least refreshGap apart, or refreshGapPerGroup for each group if that is longer.
// A fetch costs both ends time for each group, and throughout a rollout every client has a reason for one.
const refreshGap, refreshGapPerGroup = 500 * time.Millisecond, time.Millisecond

// retryPause follows a try to reach the hosts in which none has told the topology.
const retryPause = 50 * time.Millisecond

// checkHostsEvery is how often a host is asked which hosts there are. By the first failure, all that the client knows may have been replaced.
const checkHostsEvery = 5 * time.Second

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
	// Passwords, if set, takes the place of Password. Each new connection tries what it returns, in order. It must not block: see package kv/password.
	Passwords func() []string
	// Cluster, if set, is the only cluster whose hosts the client uses. Otherwise that is the first that it reaches.
	Cluster afloat.ClusterID

	// Patience is how long a group may serve nothing before its other members are asked who leads. The default is 250 ms.
	// A host that answers nothing at all is given a quarter of it.
	Patience time.Duration
	// MaxInFlight bounds the requests under way. Beyond it they fail with afloat.ErrBusy. The default is 65,536.
	MaxInFlight int

	// Dial replaces the real network, for tests.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// Client is safe for concurrent use. It keeps one connection to each host that it has needed.
//
// It retries a request until its context ends. A write carries a request id, so
// it takes effect at most once. A write's error matches afloat.ErrNotApplied only
// if no attempt can have taken effect, and otherwise afloat.ErrUnknown or
// afloat.ErrResultLost. Requests in flight together may take effect in any order.
//
// It stays with the cluster that it first reached. A host of another, at whatever address, counts as down.
type Client struct {
	options   ClientOptions
	calls     *dispatch.Dispatcher[Op, Reply]
	cluster   atomic.Uint64 // the afloat.ClusterID that it was given or first heard, or 0
	routing   atomic.Pointer[routing]
	adopting  sync.Mutex    // held while routing is replaced
	epoch     time.Time     // lets a monotonic time be kept in an atomic integer
	indexLife time.Duration // what each route begins with
	local     *link         // to the host in this process, if the client is that host's door's
	stale     chan struct{} // asks for the topology to be fetched again

	life    context.Context
	end     context.CancelFunc
	mu      sync.Mutex
	links   map[string]*link
	running sync.WaitGroup

	topologyAsks atomic.Uint64
}

// Dial returns a client, once one of the hosts has told it the topology.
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

// localAddr stands for the host in this process, whose address is not known before it has a topology.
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
	c.topologyAsks.Store(uint64(rand.Uint32()))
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
	for _, r := range c.routing.Load().routes {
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

func (c *Client) followTopology() {
	for {
		select {
		case <-c.stale:
		case <-time.After(checkHostsEvery):
			c.checkHosts()
			continue
		case <-c.life.Done():
			return
		}
		c.refresh(c.life)
		select {
		case <-time.After(max(refreshGap, time.Duration(len(c.Topology().Groups))*refreshGapPerGroup)):
		case <-c.life.Done():
		}
	}
}

// checkHosts has the topology fetched again if its hosts have changed. That is far cheaper than a fetch, which lists every group.
func (c *Client) checkHosts() {
	host := c.routeOf(0).Target()
	compare := waiterFunc(func(a answer) {
		var hosts map[afloat.HostID]string
		if json.Unmarshal(a.Reply.Value, &hosts) != nil || !maps.Equal(hosts, c.Topology().Hosts) { // An older host cannot say.
			protocol{c}.Doubt()
		}
	})
	if host == nil || host.Wire().Send(&Op{words: []string{"CLUSTER", "HOSTS"}}, afloat.RequestID{}, compare) != nil {
		protocol{c}.Doubt()
	}
}

// refresh fetches the topology again. If it cannot, the last one stays.
func (c *Client) refresh(ctx context.Context) {
	addrs := slices.AppendSeq(slices.Clone(c.options.Addrs), maps.Values(c.Topology().Hosts))
	if t, err := c.fetchTopology(ctx, addrs); err == nil {
		c.adopt(t)
	}
}

// adopt takes a topology, unless it has fewer groups than the last. Groups are only ever added, at the end.
func (c *Client) adopt(t *Topology) {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	routes := slices.Clip(c.routing.Load().routes)
	if len(t.Groups) < len(routes) {
		return
	}
	for i, g := range t.Groups {
		if i == len(routes) {
			routes = append(routes, &groupRoute{Group: c.calls.NewGroup(dispatch.GroupOptions[Op, Reply]{IndexLife: c.indexLife})})
		}
		var members []dispatch.Member[Op, Reply]
		for _, id := range t.leaderFirst(g) {
			members = append(members, dispatch.Member[Op, Reply]{ID: id, Host: c.linkTo(t.Hosts[id]).Host})
		}
		routes[i].SetMembers(members)
	}
	c.routing.Store(&routing{t, routes})
}

// fetchTopology asks one host after another, without giving up on the slow ones.
func (c *Client) fetchTopology(ctx context.Context, addrs []string) (*Topology, error) {
	ask := Op{words: []string{"CLUSTER", "TOPOLOGY"}}
	answers := make(chan answer, 16)
	deliver := func(a answer) {
		select {
		case answers <- a:
		default:
		}
	}
	last := errSilent
	for i := 0; ; i++ {
		// A call goes on where the last one gave up, or a silent host could use up the time of each.
		next := c.topologyAsks.Add(1) % uint64(len(addrs))
		if err := c.linkTo(addrs[next]).Send(&ask, afloat.RequestID{}, waiterFunc(deliver)); err != nil {
			deliver(answer{Lost: err})
		}
		select {
		case a := <-answers:
			t, err := a.topology()
			if err == nil || errors.Is(err, ErrAuth) {
				return t, err
			}
			if last = err; i >= len(addrs) {
				time.Sleep(retryPause)
			}
		case <-time.After(c.options.Patience):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w; the last try: %w", ctx.Err(), last)
		}
	}
}

func (a *answer) topology() (*Topology, error) {
	if err := a.err(); err != nil {
		return nil, err
	}
	t := new(Topology)
	if err := json.Unmarshal(a.Reply.Value, t); err != nil || !t.usable() {
		return nil, fmt.Errorf("%w: the topology cannot be read", resp.ErrProtocol)
	}
	return t, nil
}

package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/afloat-raft/afloat/disk"
)

// A host that holds no replica of the directory keeps one request open to a
// host that does, which answers when it has a newer version. At rest, that is
// one small request a host every longPoll. A new version is encoded once,
// however many ask for it.
const longPoll = 10 * time.Second

// edition is a directory that the host has acted on.
type edition struct {
	dir      *Directory
	encoded  func() ([]byte, error)
	outdated chan struct{} // closed when the next is out
}

func newEdition(dir *Directory) *edition {
	return &edition{
		dir: dir, outdated: make(chan struct{}),
		encoded: sync.OnceValues(func() ([]byte, error) { return json.Marshal(dir) }),
	}
}

func parseDirectory(data []byte, cluster string) (*Directory, error) {
	dir := new(Directory)
	if err := json.Unmarshal(data, dir); err != nil {
		return nil, err
	}
	if dir.Cluster != cluster {
		return nil, fmt.Errorf("the directory is that of cluster %q, not %q", dir.Cluster, cluster)
	}
	return dir, dir.validate()
}

// firstDirectory returns the cached copy, or else what other hosts know, or else
// the cluster file's draft. Asking first keeps a host that lost its disks from
// founding anything by an outdated file. The result may be nil.
func (a *Agent) firstDirectory() (*Directory, error) {
	data, err := os.ReadFile(a.options.CacheFile)
	if err == nil {
		var dir *Directory
		if dir, err = parseDirectory(data, a.config.Cluster); err == nil {
			return dir, nil
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		a.log.Warn("the cached directory is unusable, so it is fetched again", "file", a.options.CacheFile, "err", err)
	}

	var dir *Directory
	if len(a.options.Join) == 0 {
		dir = a.options.Cluster.draft()
	}
	patience := time.Duration(0)
	if a.options.Self.Admin == "" && dir == nil {
		patience = a.client.patience // it cannot even listen until it hears
	}
	err = retry(a.ctx, patience, func() error {
		heard, err := a.client.newestOf(a.ctx, a.sources(dir, true))
		if err == nil && (dir == nil || heard.Version > 0) {
			dir = heard
		}
		return err
	})
	if errors.Is(err, ErrRetired) || (err != nil && patience > 0) {
		return nil, fmt.Errorf("join: %w", err)
	}
	return dir, nil
}

// sources returns whom to ask for the directory: its replicas. In case those have
// all been replaced, a wider search adds the join addresses and one host at random.
func (a *Agent) sources(dir *Directory, wider bool) []Host {
	var sources []Host
	if dir != nil {
		replicas := dir.Own
		if wider {
			replicas = replicas.with(dir.Hosts[rand.N(len(dir.Hosts))].ID)
		}
		for _, id := range except(replicas.Hosts, a.config.ID) {
			h, _ := dir.Host(id)
			sources = append(sources, h)
		}
	}
	if wider || len(sources) == 0 {
		for _, addr := range a.options.Join {
			sources = append(sources, Host{Admin: addr})
		}
	}
	return sources
}

// refresh follows the directory through other hosts. Its own replicas do so too,
// since a replica that was removed while it was down hears nothing from the group.
func (a *Agent) refresh() {
	for failures := 0; a.ctx.Err() == nil; failures++ {
		known := a.offered.Load()
		pause := 100 * time.Millisecond
		if sources := a.sources(known, failures >= 10); len(sources) > 0 {
			dir, err := a.client.fetchDirectory(a.ctx, sources[rand.N(len(sources))], known)
			switch {
			case errors.Is(err, ErrRetired):
				a.stop(err)
			case err == nil:
				if failures, pause = 0, 0; dir != nil {
					a.offer(dir)
				}
			}
		}
		// Larger fleets pause longer, so that all together ask some 500 times a second at most.
		if known != nil {
			pause = max(pause, time.Duration(len(known.Hosts))*2*time.Millisecond)
		}
		_ = sleep(a.ctx, pause/2+rand.N(pause+1))
	}
}

// offer takes a directory from anywhere, and keeps it if it is the newest. Every
// source gives only what was committed, so newer is never wrong. It does not block.
func (a *Agent) offer(dir *Directory) {
	for {
		last := a.offered.Load()
		if last != nil && last.Version >= dir.Version {
			return
		}
		if a.offered.CompareAndSwap(last, dir) {
			nudge(a.news)
			return
		}
	}
}

func (a *Agent) adoptOffers() {
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-a.news:
		}
		if dir := a.offered.Load(); dir != a.edition.Load().dir {
			a.adopt(dir)
		}
	}
}

// adopt acts on a directory, and then publishes it.
func (a *Agent) adopt(dir *Directory) {
	for _, h := range dir.Hosts {
		a.host.SetPeer(h.ID, h.Raft)
	}
	for _, id := range except(dir.Retired, a.self.ID) {
		a.host.BanPeer(id)
	}
	a.found(dir)
	a.client.learn(dir)

	next := newEdition(dir)
	if dir.Version > 0 {
		data, err := next.encoded()
		if err == nil {
			err = disk.ReplaceFile(disk.OS(), a.options.CacheFile, data)
		}
		if err != nil {
			a.log.Warn("the directory could not be cached, so a restart will need another host", "err", err)
		}
	}
	if a.options.OnChange != nil {
		a.options.OnChange(dir)
	}
	close(a.edition.Swap(next).outdated)
	if slices.Contains(dir.Retired, a.self.ID) {
		a.stop(retiredError(a.self.ID))
	}
}

// serveDirectory sends this host's copy. With ?after=VERSION it waits for a newer one.
func (a *Agent) serveDirectory(w http.ResponseWriter, r *http.Request) {
	e := a.edition.Load()
	if after, err := strconv.ParseUint(r.URL.Query().Get("after"), 10, 64); err == nil {
		ctx, cancel := context.WithTimeout(r.Context(), longPoll)
		defer cancel()
		for ; e.dir.Version <= after; e = a.edition.Load() {
			select {
			case <-e.outdated:
				continue
			case <-ctx.Done():
			case <-a.ctx.Done():
			}
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	data, err := e.encoded()
	if err == nil && len(e.dir.Hosts) == 0 {
		err = errors.New("this host has not heard of the directory yet")
	}
	reply(w, json.RawMessage(data), err)
}

// fetchDirectory asks one host for its copy. If one is known, it waits a while
// for a newer one, and returns nil if none comes.
func (c *Client) fetchDirectory(ctx context.Context, from Host, known *Directory) (*Directory, error) {
	path, timeout := "/v1/directory", c.timeout
	if known != nil {
		path, timeout = fmt.Sprintf("%s?after=%d", path, known.Version), longPoll+callTimeout
	}
	var data json.RawMessage
	if err := c.call(ctx, from, timeout, path, nil, &data); err != nil || data == nil {
		return nil, err
	}
	return parseDirectory(data, c.cluster.name())
}

// newestOf asks some hosts at once for their copies.
func (c *Client) newestOf(ctx context.Context, hosts []Host) (*Directory, error) {
	dirs, errs := make([]*Directory, len(hosts)), make([]error, len(hosts))
	fanOut(len(hosts), func(i int) { dirs[i], errs[i] = c.fetchDirectory(ctx, hosts[i], nil) })
	var newest *Directory
	for i, dir := range dirs {
		if errs[i] == nil && dir != nil && (newest == nil || dir.Version > newest.Version) {
			newest = dir
		}
	}
	if newest == nil {
		return nil, errors.Join(append([]error{errors.New("no host has the directory")}, errs...)...)
	}
	return newest, nil
}

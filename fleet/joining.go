package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/certs"
)

// A store keeps its cluster's name permanently, and is created on a backend of one release. So before a joining host
// creates its store, it learns the cluster's name, and the release that the fleet is committed to.

// learnName finds the cluster's name for a host that has only join addresses. It tries the host's certificate, the
// options, the host's store, and finally the hosts at the join addresses.
func (a *Agent) learnName(credential *certs.Credential) (name string, err error) {
	switch given := a.options.Cluster.Name; {
	case credential != nil && given != "" && given != credential.Identity().Cluster:
		return "", fmt.Errorf("the host's certificate is of cluster %q, not %q", credential.Identity().Cluster, given)
	case credential != nil:
		return credential.Identity().Cluster, nil
	case given != "":
		return given, nil
	}
	var cached Directory
	if note, err := afloat.ReadNote(a.config, cacheNote); err == nil && json.Unmarshal(note, &cached) == nil && cached.Cluster != "" {
		return cached.Cluster, nil
	}
	if store, err := afloat.InspectStore(a.config); err == nil { // This takes longer than the note, since it opens the backend.
		return store.Cluster, nil
	}
	c := newClient(Cluster{}, nil, ClientOptions{})
	defer c.Close()
	names, errs := make([]string, len(a.options.Join)), make([]error, len(a.options.Join))
	err = retry(a.ctx, c.patience, func() error {
		fanOut(len(names), func(i int) { names[i], errs[i] = c.clusterNameAt(a.ctx, a.options.Join[i]) })
		if name = cmp.Or(names...); name == "" {
			return errors.Join(errs...)
		}
		if i := slices.IndexFunc(names, func(other string) bool { return other != "" && other != name }); i >= 0 {
			return final(fmt.Errorf("they serve both %q and %q", name, names[i]))
		}
		return nil
	})
	if err != nil {
		return "", fmt.Errorf("the join addresses do not tell the cluster's name, so no store was made; check them, or name the cluster: %w", err)
	}
	return name, nil
}

// clusterNameAt asks the host at an admin address for its cluster's name. It is the only request that does not name a
// cluster itself.
func (c *Client) clusterNameAt(ctx context.Context, admin string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.scheme+"://"+admin+"/v1/directory", nil)
	if err != nil {
		return "", final(err)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	var dir Directory
	if json.NewDecoder(io.LimitReader(resp.Body, maxReplyBytes)).Decode(&dir) != nil || dir.Cluster == "" {
		return "", fmt.Errorf("%s answers %s, with no directory; if its cluster has certificates, this host needs one too", admin, resp.Status)
	}
	return dir.Cluster, nil
}

// settledProgram names the program on which a host without a store should start, or returns "" if the fleet has never
// chosen one. While a rollout is open, that is the program to which a rollback would return. The host then runs a
// trusted build, and is upgraded like any other.
func (d *Directory) settledProgram(id afloat.HostID) string {
	switch {
	case d == nil:
		return ""
	case d.Rollout != nil:
		return d.Rollout.start(id).name()
	case d.Commit != nil:
		return d.Commit.Goal.name()
	}
	return ""
}

// yieldToSettledProgram asks the supervisor to start the fleet's program, if this process runs another one that the
// supervisor only guessed. It returns an error if this process must exit for that.
func (a *Agent) yieldToSettledProgram(dir *Directory) error {
	s, settled := a.ownSupervisor(), dir.settledProgram(a.config.ID)
	if !s.guessed() || settled == s.running() || !slices.Contains(s.installed(), settled) {
		return nil
	}
	return cmp.Or(s.ask(settled), fmt.Errorf("a new host of this fleet runs %s, so the supervisor starts that in place of %s", settled, s.running()))
}

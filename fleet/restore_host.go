package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/afloat-raft/afloat"
)

// This file has the host's side of [Client.Restore].

var errRestoring = errors.New("the cluster is being restored from a backup; if `afloat restore` was cut short, run it again")

// restoreRequest says where a saved group goes. The first of Hosts gets the request.
type restoreRequest struct {
	Saved afloat.GroupBackup `json:"saved"`
	Hosts []afloat.HostID    `json:"hosts"`
}

// restoreHeader is the HTTP header that carries the restoreRequest when the body is the group's backup.
const restoreHeader = "Afloat-Restore"

// restoreOrder orders the first host to bootstrap the fleet directory's group with a restored directory.
type restoreOrder struct {
	Boot      uint64     `json:"boot,string"`
	Directory *Directory `json:"directory"`
}

func (a *Agent) mountRestores() {
	a.Mount("POST /v1/fence", OperatorsOnly, answering(a.serveFence))
	a.Mount("POST /v1/restore/directory", OperatorsOnly, answering(func(r *http.Request) (any, error) {
		var o restoreOrder
		if err := readBody(r, afloat.MaxCommandBytes, &o); err != nil {
			return nil, err
		}
		if o.Directory == nil || o.Directory.hasNewGroups() || o.Directory.validateFor(a.config.Cluster) != nil {
			return nil, fmt.Errorf("%w: that is not the directory of a restore of this cluster", ErrRefused)
		}
		found := func(ctx context.Context, boot order) error { return a.foundDirectory(ctx, boot, o.Directory) }
		return "ok", a.alone(found)(r.Context(), order{Boot: o.Boot})
	}))
	a.Mount("POST /v1/restore/group", OperatorsOnly, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := steadyReader{r.Body, http.NewResponseController(w)}
		_ = body.control.SetWriteDeadline(time.Time{})
		var req restoreRequest
		err := json.Unmarshal([]byte(r.Header.Get(restoreHeader)), &req)
		if err == nil {
			noteOrder(r, req)
			err = a.restoreGroup(r.Context(), req, body)
		}
		reply(w, "ok", err)
	}))
	a.Mount("POST /v1/restore/voters", OperatorsOnly, answering(func(r *http.Request) (any, error) {
		var req restoreRequest
		if err := readBody(r, maxOrderBytes, &req); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeoutCause(r.Context(), callTimeout, errSlow)
		defer cancel()
		err := a.restoreVoters(ctx, req)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return "ok", err
	}))
}

// steadyReader extends the read deadline before each read, so a request may take any time as long as its sender keeps
// sending.
type steadyReader struct {
	r       io.Reader
	control *http.ResponseController
}

func (s steadyReader) Read(p []byte) (int, error) {
	if err := s.control.SetReadDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return s.r.Read(p)
}

// restoring returns the fleet directory if a linearizable read shows that a restore is in progress, which means that no
// group has served yet.
func (a *Agent) restoring(ctx context.Context) (*Directory, error) {
	dir, err := a.currentDirectory(ctx)
	if err == nil && !dir.Restoring() {
		err = fmt.Errorf("%w: this cluster is not being restored", ErrRefused)
	}
	if err == nil && a.edition.Load().dir.Version == 0 {
		a.meetPeers(dir)
	}
	return dir, err
}

// barEarlierBuilds keeps version 0.0.6 from opening the store while dir shows a restore, since that version would serve
// the groups that are back.
func (a *Agent) barEarlierBuilds(dir *Directory) {
	if err := a.host.Storage().SetRestoring(dir.Restoring()); err != nil && a.ctx.Err() == nil {
		a.log.Error("the store could not record whether it is being restored", "err", err)
	}
}

// hurryWhileRestoring lifts the rate limit on bulk I/O if e, the host's current version of the fleet directory, shows a
// restore in progress. The limit returns once a newer version replaces e. No client is served during a restore, and
// everything waits for the groups to be copied.
func (a *Agent) hurryWhileRestoring(e *edition) {
	if !e.dir.Restoring() {
		return
	}
	end := a.host.Storage().Budget().Hurry()
	go func() {
		defer end()
		select {
		case <-e.outdated:
		case <-a.ctx.Done():
		}
	}()
}

// restoreGroup bootstraps a group from its backup, with this host as the only voter.
func (a *Agent) restoreGroup(ctx context.Context, req restoreRequest, body io.Reader) error {
	_, err := a.restoring(ctx)
	if err == nil {
		_, err = a.host.RestoreGroup(ctx, req.Saved, body, except(req.Hosts, a.self.ID)...)
	}
	if errors.Is(err, afloat.ErrInvalid) {
		return final(err)
	}
	return err
}

// restoreVoters adds a restored group's other voters, and raises it to the feature level that the fleet has committed
// to. It skips the steps that are already done.
func (a *Agent) restoreVoters(ctx context.Context, req restoreRequest) error {
	dir, err := a.restoring(ctx)
	if err != nil {
		return err
	}
	g := a.host.Group(req.Saved.Group)
	st, err := g.Status(ctx)
	switch {
	case err != nil:
		return err
	case st.Leader == 0:
		return fmt.Errorf("%s has no leader; if its hosts have rebooted, vouch for them", groupName(g.ID()))
	case st.Seat.Index <= req.Saved.Index: // Every seat of a restored group is later than its backup.
		return fmt.Errorf("this host's replica of group %d is not from the backup; the application must not found it while the cluster is being restored", g.ID())
	}
	if err := g.Upgrade(ctx, dir.Commit.level(st.Kind).Join(st.Level)); err != nil {
		return err
	}
	if err := g.Change(ctx, afloat.Change{Add: req.Hosts}); err != nil {
		return err
	}
	for i := range req.Hosts { // One at a time works at every level.
		if err := g.Change(ctx, afloat.Change{Promote: req.Hosts[i : i+1]}); err != nil {
			return err
		}
	}
	return nil
}

package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/afloat-raft/afloat"
)

// Backups and retirements go by the hosts' announcements of the groups that the directory does not list. So a host announces such a group
// before it gets a vote there, and waits until most of the directory's hosts have that. Any later command that has the directory's quorum then hears of it.
// See journal/design/enlisting.md.

// expectTime is how long a host announces a group of which it has no replica yet. A founding that fails leaves no tombstone.
const expectTime = time.Minute

// enlistment is the body of POST /v1/enlistment.
type enlistment struct {
	Group afloat.GroupID `json:"group"`
}

// expectations are the groups that this process was the first to announce for its host, and has not held yet.
type expectations struct {
	mu    sync.Mutex
	until map[afloat.GroupID]time.Time
}

// add expects a group, if it is new to the host's announcement or is expected already. Any other may have been lost with a store.
func (e *expectations) add(group afloat.GroupID, announced bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.until == nil {
		e.until = map[afloat.GroupID]time.Time{}
	}
	if _, expected := e.until[group]; expected || !announced {
		e.until[group] = time.Now().Add(expectTime)
	}
}

func (e *expectations) has(group afloat.GroupID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	_, expected := e.until[group]
	return expected
}

// apply returns the groups to announce, given those that the host holds and those that it has announced and not left.
func (e *expectations) apply(held, announced []afloat.GroupID) []afloat.GroupID {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, group := range held {
		delete(e.until, group)
	}
	ids := slices.Concat(held, announced, slices.Collect(maps.Keys(e.until)))
	for group, until := range e.until {
		if time.Now().After(until) {
			ids = slices.DeleteFunc(ids, func(id afloat.GroupID) bool { return id == group })
			delete(e.until, group)
		}
	}
	return ids
}

// enlist is the host's [afloat.Config.Enlist].
func (a *Agent) enlist(ctx context.Context, group afloat.GroupID, hosts []afloat.HostID) (isNew bool, err error) {
	err = retry(ctx, forever, func() error {
		dir := a.newest()
		switch {
		case a.ctx.Err() != nil:
			return final(afloat.ErrStopped)
		case !dir.lacks(group):
			return nil
		case dir.Version == 0:
			return errors.New("this host has not heard of the directory yet")
		}
		if !dir.isAnnounced(group) {
			if err := a.host.Storage().SaveNote(foundNewNote(group), nil); err != nil {
				return final(err)
			}
		}
		errs := make([]error, len(hosts))
		fanOut(len(hosts), func(i int) {
			if h, isMember := dir.Host(hosts[i]); h.ID == a.self.ID {
				errs[i] = a.expect(ctx, group)
			} else if isMember {
				errs[i] = a.client.call(ctx, h, 2*callTimeout, "/v1/enlistment", enlistment{group}, nil)
			}
			if errors.Is(errs[i], errNoEndpoint) { // A host of 4e5f285d announces the group within seconds of getting it.
				errs[i] = nil
			}
		})
		return cmp.Or(errs...)
	})
	_, missing := a.host.Storage().Note(foundNewNote(group))
	return missing == nil, err
}

// foundNewNote names an empty note, which says that no host had announced a group when this store first enlisted its voters.
// It is saved before the announcement, which outlasts a restart too, and would otherwise pass for that of a group which was lost.
func foundNewNote(group afloat.GroupID) string { return fmt.Sprint("found-new-", uint64(group)) }

func (d *Directory) isAnnounced(group afloat.GroupID) bool {
	for _, said := range d.Announced {
		if slices.Contains(said.Unlisted, group) {
			return true
		}
	}
	return false
}

func (a *Agent) takeEnlistment(r *http.Request) (any, error) {
	var e enlistment
	if err := readBody(r, maxOrderBytes, &e); err != nil {
		return nil, err
	}
	return "ok", a.expect(r.Context(), e.Group)
}

// expect returns nil once most of the directory's hosts have this host's announcement of a group.
func (a *Agent) expect(ctx context.Context, group afloat.GroupID) error {
	a.announcing.Lock()
	dir := a.newest()
	if dir.lacks(group) && dir.Version > 0 {
		a.expected.add(group, slices.Contains(dir.Announced[a.self.ID].Unlisted, group))
	}
	a.announcing.Unlock()
	if !dir.lacks(group) {
		return nil
	}
	if _, err := a.renewAnnouncement(); err != nil {
		return err
	}
	dir = a.newest()
	self, _ := dir.Host(a.self.ID)
	said := dir.Announced[self.ID]
	if !slices.Contains(said.Unlisted, group) {
		return fmt.Errorf("host %d cannot announce group %d yet", a.self.ID, group)
	}
	own := &Directory{ClusterID: dir.ClusterID, Hosts: []Host{self}, Announced: map[afloat.HostID]Announcement{self.ID: said}}
	outcomes := make(chan error, len(dir.Own.Hosts))
	for _, id := range dir.Own.Hosts {
		h, _ := dir.Host(id)
		go func() { outcomes <- a.client.handAnnouncements(a.ctx, h, own) }()
	}
	var failure error
	for left, needed := len(dir.Own.Hosts), len(dir.Own.Hosts)/2+1; left >= needed; left-- {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-outcomes:
			if err != nil {
				failure = err
			} else if needed--; needed == 0 {
				return nil
			}
		}
	}
	return fmt.Errorf("most of the directory's hosts must first know of group %d: %w", group, failure)
}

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

// Backups and retirements rely on the hosts' announcements to find the groups that the fleet directory does not list.
// So before a host gets a vote in such a group, it announces the group ("enlists"), and waits until a majority of the
// directory's hosts have the announcement. Any later command that reaches a quorum of the directory then learns of the
// group. See journal/design/enlisting.md.

// expectTime is how long a host keeps announcing a group of which it has no replica yet. The announcement must expire,
// since a failed bootstrap leaves no tombstone.
const expectTime = time.Minute

// enlistment is the body of POST /v1/enlistment.
type enlistment struct {
	Group afloat.GroupID `json:"group"`
}

// expectations has the groups that this process has announced in advance, and of which it has no replica yet. Each
// expires after expectTime.
type expectations struct {
	mu    sync.Mutex
	until map[afloat.GroupID]time.Time
}

// add notes that this host is about to get a replica of a group, or extends the time for which it announces that. It
// ignores a group that was already announced but not expected, since that group's replica may have been lost with a
// store, and its announcement must not expire.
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

// apply returns the groups to announce: those that the host holds, those that it has announced and not left, and those
// that it expects. It drops the expectations that are met or have expired.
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

// enlist implements [afloat.Config.Enlist]. It has each of hosts announce a group that the fleet directory does not
// list.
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
			if errors.Is(errs[i], errNoEndpoint) { // A host of version 0.0.6 announces the group within seconds of getting it.
				errs[i] = nil
			}
		})
		return cmp.Or(errs...)
	})
	_, missing := a.host.Storage().Note(foundNewNote(group))
	return missing == nil, err
}

// foundNewNote returns the key of an empty record in the store. The record says that no host had announced the group
// when this host began to create it. It is saved before this host's own announcement. Otherwise, after a restart, that
// announcement would be mistaken for one of a group which was lost.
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

// expect announces a group for this host, and returns nil once a majority of the fleet directory's hosts have the
// announcement.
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

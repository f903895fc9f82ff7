package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
)

// A host announces two things that only it knows: that its addresses or zone differ from the directory's, and that it
// holds groups which the directory does not list. Neither can go into the directory's log: earlier builds have no such
// command, and hosts that have all moved must find each other before there is a quorum. So announcements spread by
// gossip between the hosts' copies of the directory, and each copy keeps every host's latest. Each host keeps checking
// its own announcement, and repeats it if it was lost. See journal/bugs/fleet/fleet-41-other-addresses.md.

// Announcement is the latest facts that a host has gossiped about itself: its zone, and its groups that the fleet
// directory does not list. The addresses that it announced are in [Directory.Hosts].
type Announcement struct {
	// Stamp orders one host's announcements.
	Stamp int64 `json:"stamp"`
	// From has the host's addresses and zone as they were before it first announced a change.
	From Host `json:"from"`
	// Zone is "" unless the host has ever changed its zone. A host of version 0.0.6 drops it, and keeps the zone that
	// the log has.
	Zone string `json:"zone,omitempty"`
	// HoldsUnlisted means that the host holds a group which the fleet directory does not list, such as one that the
	// application created itself.
	HoldsUnlisted bool `json:"holds_unlisted,omitempty"`
	// Unlisted has those groups, any in which the host is about to vote, and any that it has lost with a store. A
	// host of version 0.0.6 names only the lowest 64.
	Unlisted []afloat.GroupID `json:"unlisted,omitempty"`
	// Fencing is the last order to fence the fleet, or to lift its fence, that the host knows of. A host of version 0.1.0
	// drops it.
	Fencing Fencing `json:"fencing,omitzero"`
}

// announceGap is how often a host checks that what it has gossiped about its addresses and groups is current, unless
// its copy of the fleet directory changes sooner.
const announceGap = 2 * time.Second

// withAnnouncementsOf returns d with the newer announcements (what hosts gossip about their own addresses and groups)
// of other, which may be nil. It returns d itself if other has none, or belongs to another cluster.
func (d *Directory) withAnnouncementsOf(other *Directory) *Directory {
	if other == nil || other.ClusterID != d.ClusterID {
		return d
	}
	merged := d
	for id, said := range other.Announced {
		i, isMember := slices.BinarySearchFunc(d.Hosts, Host{ID: id}, byID)
		at, isPlaced := other.Host(id)
		known := d.Announced[id]
		wasDropped := said.Zone != "" && known.Zone == "" || known.Fencing.or(said.Fencing) != known.Fencing
		if isNews := said.Stamp > known.Stamp || said.Stamp == known.Stamp && wasDropped; !isMember || !isPlaced || !isNews {
			continue
		}
		if merged == d {
			merged = new(*d)
			merged.Hosts, merged.Announced = slices.Clone(d.Hosts), map[afloat.HostID]Announcement{}
			maps.Copy(merged.Announced, d.Announced)
		}
		h := &merged.Hosts[i]
		h.Raft, h.Client, h.Admin, h.Zone = at.Raft, at.Client, at.Admin, cmp.Or(said.Zone, h.Zone)
		merged.Announced[id] = said
	}
	return merged
}

// announced returns a number that grows whenever this copy of the directory receives gossip from a host about itself:
// the sum of the announcements' stamps. It may be called on a nil directory.
func (d *Directory) announced() (sum int64) {
	if d != nil {
		for _, said := range d.Announced {
			sum += said.Stamp
		}
	}
	return sum
}

// hasMoved reports whether a host has announced other addresses than it had at first.
func (d *Directory) hasMoved(id afloat.HostID) bool {
	said, ok := d.Announced[id]
	now, _ := d.Host(id)
	now.Zone = said.From.Zone
	return ok && said.From != now
}

// forTheLog returns a copy of d that can be written to the fleet directory's log. It has no announcements or
// ancestries, which a replica of an earlier build could not keep. It also has each host's addresses from before its
// announcements, since [Directory.hasMoved] compares with the addresses in the log.
func (d *Directory) forTheLog() *Directory {
	d = new(*d)
	d.Hosts = slices.Clone(d.Hosts)
	for i, h := range d.Hosts {
		d.Hosts[i] = cmp.Or(d.Announced[h.ID].From, h)
	}
	d.Announced, d.Ancestries = nil, nil
	return d
}

func (a *Agent) keepAnnouncing() {
	var asked time.Time
	var unlisted unlistedRecord
	for {
		e := a.edition.Load()
		if err := unlisted.keep(a); err != nil && a.ctx.Err() == nil {
			a.log.Warn("this host's backups may not say which of the application's own groups the hosts have held", "err", err)
		}
		if err := a.announce(); err != nil && a.ctx.Err() == nil {
			a.log.Error("this host cannot announce its addresses", "err", err)
			_ = sleep(a.ctx, longPoll)
		}
		if dir := a.newest(); time.Since(asked) > 2*announceGap && len(a.unlistedMissing(a.ctx, dir)) > 0 {
			a.unlistedMemberships(a.ctx, dir) // ask now, since a group can confirm that this host has left only until it is dissolved
			asked = time.Now()
		}
		select {
		case <-e.outdated:
		case <-time.After(announceGap):
		case <-a.ctx.Done():
			return
		}
	}
}

// announce renews what this host gossips about its addresses and groups, if that is out of date, and sends it to the
// fleet directory's hosts. The other hosts get it through their long polls of those hosts.
func (a *Agent) announce() error {
	told, err := a.renewAnnouncement()
	if len(told) == 0 {
		return err
	}
	fanOut(len(told), func(i int) { _ = a.client.handAnnouncements(a.ctx, told[i], a.newest()) }) // refresh retries any that fail
	return sleep(a.ctx, announceGap)                                                              // or two processes with one id would overwrite each other at full speed
}

// renewAnnouncement updates this host's announcement in its own copy of the fleet directory. If the announcement has
// changed, it returns the hosts that should be sent it.
func (a *Agent) renewAnnouncement() ([]Host, error) {
	a.announcing.Lock()
	defer a.announcing.Unlock()
	dir := a.newest()
	listed, isMember := dir.Host(a.self.ID)
	if !isMember {
		return nil, nil
	}
	st, err := a.host.Status(a.ctx)
	if err != nil {
		return nil, nil //nolint:nilerr // the host is stopping
	}
	last, self := dir.Announced[listed.ID], a.relocated(listed)
	said := Announcement{Stamp: last.Stamp, From: cmp.Or(last.From, listed), HoldsUnlisted: a.holdsUnlisted(dir, &st), Fencing: dir.fencing().or(a.ordered)}
	if last.Zone != "" || self.Zone != said.From.Zone || self.Zone != listed.Zone {
		said.Zone = self.Zone
	}
	if said.Unlisted, err = a.unlistedToAnnounce(dir, said.HoldsUnlisted); err != nil {
		return nil, nil //nolint:nilerr // likewise
	}
	said.HoldsUnlisted = said.HoldsUnlisted || slices.ContainsFunc(said.Unlisted, a.expected.has)
	if said.HoldsUnlisted == last.HoldsUnlisted && slices.Equal(said.Unlisted, last.Unlisted) && self == listed && said.Zone == last.Zone && said.Fencing == last.Fencing {
		return nil, nil
	}
	if self != listed {
		if err := a.refuseTwin(listed, st.Boot); err != nil {
			return nil, err
		}
	}
	if said.Fencing.Why != "" { // Peers rely on the announcement, so it must already hold.
		a.host.RefuseRequests(dir.refusalBy(said.Fencing))
	}
	said.Stamp = max(last.Stamp+1, time.Now().UnixMilli()) // using the clock orders it after any announcement that this copy has missed
	a.offer(dir.withAnnouncementsOf(&Directory{ClusterID: dir.ClusterID, Hosts: []Host{self}, Announced: map[afloat.HostID]Announcement{self.ID: said}}))
	if self != listed && dir.Own.Has(self.ID) { // tell every host, since all of the directory's hosts may have moved
		return slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return h.ID == self.ID }), nil
	}
	return a.sources(dir, false), nil
}

func (c *Client) handAnnouncements(ctx context.Context, to Host, dir *Directory) error {
	hosts := slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return dir.Announced[h.ID].Stamp == 0 })
	return c.call(ctx, to, callTimeout, "/v1/announcements", Directory{ClusterID: dir.ClusterID, Hosts: hosts, Announced: dir.Announced}, nil)
}

func (a *Agent) takeAnnouncements(r *http.Request) (any, error) {
	var handed Directory
	if err := readBody(r, afloat.MaxCommandBytes, &handed); err != nil {
		return nil, err
	}
	for _, h := range handed.Hosts {
		if err := h.validate(); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrRefused, err)
		}
	}
	dir := a.offered.Load()
	if dir == nil {
		return nil, errors.New("this host has not heard of the directory yet")
	}
	dir = dir.withAnnouncementsOf(&handed)
	a.offer(dir)
	return "ok", a.awaitAdoption(r.Context(), func(adopted *Directory) bool {
		return adopted.Version > 0 && adopted.withAnnouncementsOf(dir) == adopted
	})
}

// followAnnouncements fetches announcements that some hosts report having, and that the survey's copy of the fleet
// directory may lack. A silent host that has announced a new admin address is removed from s.down, so that it is asked
// again.
func (s *survey) followAnnouncements(ctx context.Context, c *Client, asked []Host) {
	fetched := map[int64]bool{0: true}
	for _, h := range asked {
		if r := s.reports[h.ID]; r != nil && r.Announced != s.dir.announced() && !fetched[r.Announced] && len(fetched) <= bystanders {
			fetched[r.Announced] = true
			s.dir = c.learn(s.dir.withAnnouncementsOf(c.hear(ctx, h, question{base: s.dir}).dir))
		}
	}
	for _, h := range asked {
		if now, _ := s.dir.Host(h.ID); s.dir.Announced[h.ID].Stamp != 0 && now.Admin != h.Admin {
			delete(s.down, h.ID)
		}
	}
}

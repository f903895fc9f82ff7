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

// A host that is started with other addresses, or another zone, than the directory has for it announces them. The directory's log cannot
// take that, since replicas of f88932a2 have no such command, and they may return until the commit. So announcements pass from copy to copy,
// as the record of recoveries does. Each has a stamp, and a copy keeps each host's entry with the highest. See journal/design/changing-addresses.md.
//
// Safety rests on none of this. Every connection names the host that it is for, and a store's seats say whether it counts.

// withAnnouncementsOf adds those of another copy, which may be nil, if that is of the same cluster. It returns d itself if none is new.
func (d *Directory) withAnnouncementsOf(other *Directory) *Directory {
	if other == nil || other.ClusterID != d.ClusterID {
		return d
	}
	merged := d
	for id, stamp := range other.Announced {
		i, known := d.hostIndex(id)
		h, described := other.Host(id)
		if !known || !described || stamp <= d.Announced[id] {
			continue
		}
		if merged == d {
			merged = new(*d)
			merged.Hosts, merged.Announced = slices.Clone(d.Hosts), map[afloat.HostID]int64{}
			maps.Copy(merged.Announced, d.Announced)
		}
		merged.Hosts[i], merged.Announced[id] = h.public(), stamp
	}
	return merged
}

// hasAnnouncementsOf reports whether a copy has every announcement that another has. Either may be nil.
func (d *Directory) hasAnnouncementsOf(other *Directory) bool {
	return other.announced() == 0 || d != nil && d.withAnnouncementsOf(other) == d
}

// announced returns a number that grows with each announcement that a copy takes. It may be called on a nil directory.
func (d *Directory) announced() (sum int64) {
	if d != nil {
		for _, stamp := range d.Announced {
			sum += stamp
		}
	}
	return sum
}

// forTheLog returns a copy without the stamps, which replicas of f88932a2 could not keep. It may be called on a nil directory.
func (d *Directory) forTheLog() *Directory {
	if d != nil {
		d = new(*d)
		d.Announced = nil
	}
	return d
}

// or fills in what h leaves empty.
func (h Host) or(known Host) Host {
	return Host{ID: h.ID, Zone: cmp.Or(h.Zone, known.Zone), Raft: cmp.Or(h.Raft, known.Raft), Client: cmp.Or(h.Client, known.Client), Admin: cmp.Or(h.Admin, known.Admin)}
}

// refuseTwin returns an error if another process answers under this host's id, at the address that the directory has. boot is this one's, or 0 before its start.
func (a *Agent) refuseTwin(known Host, boot uint64) error {
	var r Report
	if a.client.call(a.ctx, known, a.client.timeout, "/v1/report", nil, &r) != nil || r.Boot == boot {
		return nil //nolint:nilerr // Silence is what a host leaves behind when it moves.
	}
	return fmt.Errorf("%w: host %d is running at %s; stop it there if it is to move, or else give this one another id", ErrRefused, known.ID, known.Admin)
}

// announce tells the fleet where this host is, if the first directory that lists it says otherwise.
// A process does that once, so two that have the same id and cannot reach each other do not take turns.
func (a *Agent) announce() {
	e := a.edition.Load()
	for ; e.dir.Version == 0 || !slices.Contains(e.dir.hostIDs(), a.self.ID); e = a.edition.Load() {
		select {
		case <-e.outdated:
		case <-a.ctx.Done():
			return
		}
	}
	known, _ := e.dir.Host(a.self.ID)
	self := a.self.or(known)
	if self == known {
		return
	}
	st, _ := a.host.Status(a.ctx) // It fails only if the host is stopping.
	if err := a.refuseTwin(known, st.Boot); err != nil {
		a.stop(err)
		return
	}
	a.log.Info("announcing this host's new addresses or zone", "from", known, "to", self)
	stamp := max(e.dir.Announced[self.ID]+1, time.Now().UnixMilli()) // The clock orders it after any that this copy has missed.
	a.offer(e.dir.withAnnouncementsOf(&Directory{ClusterID: e.dir.ClusterID, Hosts: []Host{self}, Announced: map[afloat.HostID]int64{self.ID: stamp}}))

	// The others have requests open at the directory's hosts, and hear of it from there. Those hosts may have moved too, so their copies are taken in return.
	told := a.sources(e.dir, true)
	fanOut(len(told), func(i int) {
		err := retry(a.ctx, a.client.patience, func() error { return a.client.handAnnouncements(a.ctx, told[i], a.newest()) })
		if err != nil { // Agent.refresh goes on trying.
			return
		}
		if heard := a.client.hear(a.ctx, told[i], question{base: a.newest()}); heard.dir != nil {
			a.offer(a.newest().withAnnouncementsOf(heard.dir))
		}
	})
}

// listedElsewhere returns those of some hosts for which the cluster file has another admin address, with that address.
func (a *Agent) listedElsewhere(hosts []Host) (elsewhere []Host) {
	for _, h := range hosts {
		if listed, ok := a.options.Cluster.Host(h.ID); ok && listed.Admin != h.Admin {
			elsewhere = append(elsewhere, listed)
		}
	}
	return elsewhere
}

// announcements is the body of POST /v1/addresses.
type announcements struct {
	ClusterID afloat.ClusterID        `json:"cluster_id"`
	Hosts     []Host                  `json:"hosts"`
	Stamps    map[afloat.HostID]int64 `json:"stamps"`
}

func (c *Client) handAnnouncements(ctx context.Context, to Host, dir *Directory) error {
	hosts := slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return dir.Announced[h.ID] == 0 })
	return c.call(ctx, to, callTimeout, "/v1/addresses", announcements{dir.ClusterID, hosts, dir.Announced}, nil)
}

func (a *Agent) takeAnnouncements(r *http.Request) (any, error) {
	var handed announcements
	if err := readBody(r, afloat.MaxCommandBytes, &handed); err != nil {
		return nil, err
	}
	for _, h := range handed.Hosts {
		if err := h.validate(); err != nil {
			return nil, final(err)
		}
	}
	dir := a.offered.Load()
	if dir == nil {
		return nil, errors.New("this host has not heard of the directory yet")
	}
	a.offer(dir.withAnnouncementsOf(&Directory{ClusterID: handed.ClusterID, Hosts: handed.Hosts, Announced: handed.Stamps}))
	return "ok", nil
}

// followAnnouncements fetches those that some host has reported, if the survey's copy lacks them. The hosts that have moved can then be asked again.
func (s *survey) followAnnouncements(ctx context.Context, c *Client) {
	for _, h := range s.dir.Hosts {
		if r := s.reports[h.ID]; r != nil && r.Announced > s.dir.announced() {
			s.dir = c.learn(s.dir.withAnnouncementsOf(c.hear(ctx, h, question{base: s.dir}).dir))
		}
	}
	for id, address := range s.askedAt {
		if h, _ := s.dir.Host(id); s.dir.Announced[id] != 0 && h.Admin != address {
			delete(s.down, id)
		}
	}
}

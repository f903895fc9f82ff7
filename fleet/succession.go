package fleet

import (
	"slices"

	"github.com/afloat-raft/afloat"
)

// cellsOf derives the actual cells from the placements: a cell is a set of hosts that are connected by shared groups.
// It maps each host that holds a group to a representative host of its cell (union-find). Cells are not stored, so they
// cannot be out of date.
func cellsOf(groups []Placement) map[afloat.HostID]afloat.HostID {
	cells := map[afloat.HostID]afloat.HostID{}
	find := func(id afloat.HostID) afloat.HostID {
		if cells[id] == 0 {
			cells[id] = id
		}
		for cells[id] != id {
			cells[id] = cells[cells[id]]
			id = cells[id]
		}
		return id
	}
	for _, p := range groups {
		for _, id := range p.Hosts {
			cells[find(id)] = find(p.Hosts[0])
		}
	}
	for id := range cells {
		cells[id] = find(id)
	}
	return cells
}

// succession finds other hosts for the replicas of those that leave. Zones come first: a replica goes to a zone that holds
// least of its group. There it goes to the leaver's successor, else to a host of the group's cell, else to the emptiest
// host, which thereby joins that cell. A host that has its share comes last, since twice its usual replicas could exhaust
// its memory. So a cell that loses a host borrows as few others as can bear that host's load.
type succession struct {
	*layout
	leaving []afloat.HostID
	// fit reports whether a host can take more replicas.
	fit func(afloat.HostID) bool
	// room, unless it is nil, says which of those have room for a group.
	room *room
	// learners are the application's. None of them is chosen to become a voter.
	learners replicaSet
	// givenUp are the replicas that a recovery has left behind. Their hosts come first, since one that was cut off meant to refill them.
	givenUp replicaSet
	// successors are hosts that held nothing, each in the zone of the leaver whose place it takes.
	successors map[afloat.HostID]afloat.HostID
	cells      map[afloat.HostID]afloat.HostID
	// borrowed has the pairs of a cell and a host that has joined it.
	borrowed map[[2]afloat.HostID]bool
	// share is how many replicas a host is given before any other host of its zone is preferred to it.
	share int
}

// overloadDivisor says by what part of the mean load a host's share exceeds that load.
const overloadDivisor = 8

func newSuccession(dir *Directory, leaving []afloat.HostID, fit func(afloat.HostID) bool) *succession {
	s := &succession{
		layout: newLayout(dir.Hosts, dir.Groups), leaving: leaving, cells: cellsOf(dir.Groups),
		fit:        func(id afloat.HostID) bool { return fit(id) && !slices.Contains(leaving, id) },
		successors: map[afloat.HostID]afloat.HostID{}, borrowed: map[[2]afloat.HostID]bool{},
	}
	replicas, holders := 0, max(1, len(s.cells))
	for _, load := range s.load {
		replicas += load
	}
	mean := (replicas + holders - 1) / holders
	s.share = mean + max(1, mean/overloadDivisor)
	spares := slices.DeleteFunc(slices.Clone(dir.Hosts), func(h Host) bool { return s.cells[h.ID] != 0 || !s.fit(h.ID) })
	for _, id := range leaving {
		leaver, _ := dir.Host(id)
		if i := slices.IndexFunc(spares, func(h Host) bool { return h.Zone == leaver.Zone }); i >= 0 && s.cells[id] != 0 {
			s.successors[id] = spares[i].ID
			spares = slices.Delete(spares, i, i+1)
		}
	}
	return s
}

// succession finds hosts for the replicas of some that leave, by what the others have reported.
func (s *survey) succession(leaving ...afloat.HostID) *succession {
	return s.successionAmong(s.takers(), leaving)
}

func (s *survey) successionAmong(takers func(afloat.HostID) bool, leaving []afloat.HostID) *succession {
	heirs := newSuccession(s.dir, leaving, takers)
	heirs.room, heirs.learners = new(s.room()), s.applicationLearners()
	heirs.givenUp = s.givenUpReplicas()
	return heirs
}

// replace puts another host in the place of each leaver, or none if the group has enough without. A leaver for which there is none stays.
func (s *succession) replace(p Placement) Placement {
	for _, leaver := range s.leaving {
		if !p.Has(leaver) {
			continue
		}
		if staying := p.without(s.leaving...); len(staying.Hosts) >= p.wanted() {
			p = p.without(leaver)
		} else if heir, ok := s.heir(staying, leaver); ok {
			p = p.replacing(leaver, heir)
		}
	}
	return p
}

// topUp adds hosts until a group has as many as it should, or there are no more.
func (s *succession) topUp(p Placement) Placement {
	for len(p.Hosts) < p.wanted() {
		heir, ok := s.heir(p.without(s.leaving...), 0)
		if !ok {
			break
		}
		p = p.with(heir)
	}
	return p
}

// heir chooses one more host for a group, and counts the replica. The leaver is 0 if it replaces none.
func (s *succession) heir(staying Placement, leaver afloat.HostID) (afloat.HostID, bool) {
	cell := s.cells[leaver]
	if len(staying.Hosts) > 0 && cell == 0 {
		cell = s.cells[staying.Hosts[0]]
	}
	prefer := func(id afloat.HostID) int {
		switch {
		case !s.fit(id), s.learners[replicaID{id, staying.Group}], s.room != nil && !s.room.fits(id, staying.Group):
			return unfit
		case s.givenUp[replicaID{id, staying.Group}]:
			return 0
		case id == s.successors[leaver]:
			return 1
		case s.load[s.index[id]] >= s.share:
			return 4
		case (cell != 0 && s.cells[id] == cell) || s.borrowed[[2]afloat.HostID{cell, id}]:
			return 2
		}
		return 3
	}
	i := -1
	if leaver == 0 && len(s.givenUp) > 0 { // A group that a recovery has left short goes back to its hosts, whatever their zones.
		i = s.next(staying, func(id afloat.HostID) int {
			if !s.givenUp[replicaID{id, staying.Group}] {
				return unfit
			}
			return prefer(id)
		})
	}
	if i < 0 {
		i = s.next(staying, prefer)
	}
	if i < 0 {
		return 0, false
	}
	if s.load[i]++; s.room != nil {
		s.room.take(s.hosts[i].ID, staying.Group)
	}
	s.borrowed[[2]afloat.HostID{cell, s.hosts[i].ID}] = true
	return s.hosts[i].ID, true
}

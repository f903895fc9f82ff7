package fleet

import (
	"slices"

	"github.com/afloat-raft/afloat"
)

// cellsOf derives the actual cells (copysets) from the placements: a cell is a set of hosts that are connected by
// shared groups. It maps each host that holds a group to a representative host of its cell (union-find). Cells are not
// stored, so they cannot be out of date.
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

// succession chooses new hosts for the replicas of hosts that leave. Zones come first: a replica goes to a zone with
// the fewest replicas of its group. Within that zone it goes to the leaving host's successor, else to a host of the
// group's cell (copyset), else to the least loaded host, which thereby joins that cell. A host that already has its
// share comes last, since twice its usual replicas could exhaust its memory. So a cell that loses a host borrows only
// as many other hosts as it takes to carry that host's load.
type succession struct {
	*layout
	leaving []afloat.HostID
	// fit reports whether a host can take more replicas.
	fit func(afloat.HostID) bool
	// room, unless it is nil, checks that a host has the disk and memory for a group.
	room *room
	// learners are the application's learners, which are never chosen to become voters.
	learners replicaSet
	// givenUp are the replicas that a forced recovery has replaced. Their hosts are chosen first, since an interrupted
	// recovery meant to give them the recovered state.
	givenUp replicaSet
	// successors maps a leaving host to an empty host in the same zone, which takes its place.
	successors map[afloat.HostID]afloat.HostID
	cells      map[afloat.HostID]afloat.HostID
	// borrowed has a pair {copyset, host} for each host that this plan has added to a copyset.
	borrowed map[[2]afloat.HostID]bool
	// share is the number of replicas beyond which a host is chosen only if no other host in its zone fits.
	share int
	// optional means that the replicas may as well stay where they are.
	optional bool
}

// overloadDivisor sets how many replicas a host may hold before a repair prefers other hosts: the mean, plus
// 1/overloadDivisor of the mean.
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

// succession returns a planner that chooses new hosts for the replicas of the leaving hosts, among those that have
// reported and can take replicas.
func (s *survey) succession(leaving ...afloat.HostID) *succession {
	return s.successionAmong(s.takers(), leaving)
}

func (s *survey) successionAmong(takers func(afloat.HostID) bool, leaving []afloat.HostID) *succession {
	heirs := newSuccession(s.dir, leaving, takers)
	heirs.room, heirs.learners = new(s.room()), s.applicationLearners()
	heirs.givenUp = s.givenUpReplicas()
	return heirs
}

// replace replaces each leaving host in a placement, or just removes it if the group has enough replicas without it. A
// leaving host stays if there is no replacement.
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

// topUp adds hosts to a placement until it has the wanted number, or no host is left.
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

// heir chooses one more host for a group, and adds the replica to that host's load. leaver is the host that it
// replaces, or 0.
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
	if leaver == 0 && len(s.givenUp) > 0 { // After a forced recovery, a group regrows onto its former hosts, whatever their zones.
		i = s.next(staying, func(id afloat.HostID) int {
			if !s.givenUp[replicaID{id, staying.Group}] {
				return unfit
			}
			return prefer(id)
		})
	}
	if i < 0 {
		i = s.nextWithSlack(staying, prefer)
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

// nextWithSlack is like [layout.next], but does not fill the last of the memory of a host that has its share already. A
// host in another zone, such as an idle spare, comes first, unless the group could then not survive that zone's loss.
func (s *succession) nextWithSlack(staying Placement, prefer preference) int {
	isTight := func(id afloat.HostID) bool {
		return s.room != nil && s.load[s.index[id]] >= s.share && s.room.isTight(id, staying.Group)
	}
	best := s.next(staying, prefer)
	if best < 0 || !isTight(s.hosts[best].ID) {
		return best
	}
	other := s.next(staying, func(id afloat.HostID) int {
		if tier := prefer(id); tier != unfit && !isTight(id) {
			return tier
		}
		return unfit
	})
	if s.optional || other >= 0 && (s.zone[other] == s.zone[best] || 2*(s.crowding(staying)[s.zone[other]]+1) < staying.wanted()) {
		return other
	}
	return best
}

package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/status"
)

// A host that fills up fails its existing groups too, so a replica is placed only where it fits. Sizes are estimates,
// so a move also removes its learners again if their host fills up anyway.

// spareBytes is the free space that a host must keep in addition to the room for compaction. It covers the margin at
// which the host reports a full disk, and one log file that it cannot delete yet.
const spareBytes = 96 << 20

// maxHeapPerStoredByte caps the estimated ratio of heap to stored bytes, so that a heap which mostly holds other data
// is not attributed to small replicas.
const maxHeapPerStoredByte = 8

// unreportedMargin is how much more than the fleet's fullest host any host is taken to have memory for, at the least.
const unreportedMargin = 256 << 20

// size has the bytes of snapshot and log that a new replica is sent.
type size struct{ snapshot, log int64 }

// sizeOf returns a group's size as its leader reports it, or zero if it has no leader.
func (s *survey) sizeOf(group afloat.GroupID) size {
	lead := s.leads[group]
	if lead == nil {
		return size{}
	}
	return size{max(lead.SnapshotBytes, lead.FileBytes), lead.LogBytes}
}

// unpackedBytes is the uncompressed size of the snapshot and log that a replica's state was built from.
func (r *Replica) unpackedBytes() int64 { return r.SnapshotBytes + r.LogBytes + r.PackedBytes }

// room tracks how much disk and memory a plan has reserved on each host so far.
type room struct {
	*survey
	promised, promisedMemory map[afloat.HostID]int64
	promisedLoad             map[afloat.HostID]int
	// stored has the total size of the snapshots and logs of each host's replicas whose state is in memory.
	// mostStored is the largest of those.
	stored     map[afloat.HostID]int64
	mostStored int64
}

func (s *survey) room() room {
	r := room{
		survey: s, promised: map[afloat.HostID]int64{}, promisedMemory: map[afloat.HostID]int64{}, promisedLoad: map[afloat.HostID]int{},
		stored: map[afloat.HostID]int64{},
	}
	inMemory := map[string]bool{}
	for _, report := range s.reports {
		for _, kind := range report.Memory.Kinds {
			inMemory[kind] = true
		}
	}
	for _, lead := range s.leads {
		if inMemory[lead.Kind] || len(inMemory) == 0 && !lead.ThinSnapshot {
			for _, id := range lead.members() {
				r.stored[id] += lead.unpackedBytes()
				r.mostStored = max(r.mostStored, r.stored[id])
			}
		}
	}
	return r
}

// needs estimates the disk space that a new replica may take on a host. The log counts twice, because a host's groups
// share its log files, so it must snapshot all groups before it can delete much. During a migration, the second backend
// adds another copy of the log, and shares the snapshots.
func (r room) needs(host afloat.HostID, group afloat.GroupID) int64 {
	size := r.sizeOf(group)
	needed := size.snapshot + 2*size.log - r.copied(host, group)
	if r.reports[host].Storage.Mirror != "" {
		needed += size.log
	}
	return max(0, needed)
}

// copied returns how many bytes of a group an earlier run has already copied to a host. The host's free space already
// reflects them.
func (r room) copied(host afloat.HostID, group afloat.GroupID) int64 {
	if lead := r.leads[group]; lead == nil || !slices.Contains(slices.Concat(lead.Voters, lead.Learners), host) {
		return 0
	}
	if adrift := r.adrift(host, group); adrift != nil {
		return adrift.PulledBytes
	}
	size := r.sizeOf(group)
	return size.snapshot + size.log
}

// needsMemory estimates how much a new replica's state adds to a host's heap. That is its snapshot, plus whatever its
// log has added since. Much of a log may only overwrite data, so the log raises the estimate to at most the average
// heap per replica on the leader's host. A state may also be several times larger than its snapshot. So if the leader's
// heap is larger than all that it stores, the estimate is scaled up by that ratio.
func (r room) needsMemory(host afloat.HostID, group afloat.GroupID) int64 {
	lead := r.leads[group]
	if lead == nil || !r.reports[host].keepsInMemory(lead) {
		return 0
	}
	if slices.Contains(lead.members(), host) && r.adrift(host, group) == nil { // an earlier run has put it there
		return 0
	}
	most := lead.unpackedBytes()
	if leader := r.reports[lead.Leader]; leader != nil && leader.Memory.MostBytes > 0 {
		if perByte := float64(leader.Memory.LiveBytes) / float64(max(1, r.stored[lead.Leader])); perByte > 1 {
			return int64(min(perByte, maxHeapPerStoredByte) * float64(most))
		}
		most = min(most, leader.Memory.LiveBytes/int64(max(1, leader.Replicas.Total-1))) // one replica may be the directory's
	}
	return max(lead.SnapshotBytes, most)
}

// keepsInMemory reports whether a host would keep a group's state in memory. A host of version 0.0.6 does not say, so
// the leader's snapshot decides.
func (r *Report) keepsInMemory(lead *Replica) bool {
	if r.Memory.MostBytes == 0 {
		return !lead.ThinSnapshot && lead.Group != DirectoryGroup
	}
	return slices.Contains(r.Memory.Kinds, lead.Kind)
}

// memoryOf returns a host's memory. A host of version 0.0.6 reports none. It is taken to have what the fullest host of
// the fleet needs now, and a margin.
func (r room) memoryOf(host afloat.HostID) Memory {
	if m := r.reports[host].Memory; m.MostBytes > 0 {
		return m
	}
	return Memory{LiveBytes: r.stored[host], MostBytes: r.mostStored + max(r.mostStored/4, unreportedMargin)}
}

// isTight reports whether a replica of a group would take the last eighth of a host's memory, where the garbage
// collector has little room and the state none to grow.
func (r room) isTight(host afloat.HostID, group afloat.GroupID) bool {
	m, more := r.memoryOf(host), r.needsMemory(host, group)
	return more > 0 && m.LiveBytes+r.promisedMemory[host]+more > m.MostBytes-m.MostBytes/8
}

// fits reports whether a host, which must have answered, has the memory and disk for a replica of a group, and for that
// replica's next snapshot.
func (r room) fits(host afloat.HostID, group afloat.GroupID) bool {
	if m, more := r.memoryOf(host), r.needsMemory(host, group); more > 0 && m.LiveBytes+r.promisedMemory[host]+more > m.MostBytes {
		return false
	}
	return r.reports[host].carries(r.promisedLoad[host]+r.leads[group].loadOn(host)) && r.reports[host].holds(r.promised[host]+r.needs(host, group)+r.sizeOf(group).snapshot+spareBytes)
}

// loadOn returns what a replica of a leader's group would add to a host's [status.Replicas].Load. r may be nil.
func (r *Replica) loadOn(host afloat.HostID) int {
	if r == nil || r.Group == DirectoryGroup || slices.Contains(r.members(), host) {
		return 0
	}
	return status.LoadOf(r.Level)
}

// carries reports whether a host would stay within its limit on replicas with some more load.
func (r *Report) carries(load int) bool {
	return load == 0 || r.Replicas.Limit == 0 || r.Replicas.Load+load <= r.Replicas.Limit
}

// holds reports whether a host has at least bytes of free disk. A host that is not full and reports no figure could not
// measure its disk. It passes, so that it cannot block a repair.
func (r *Report) holds(bytes int64) bool {
	return !r.Storage.DiskFull && (r.Storage.FreeBytes == 0 || bytes <= r.Storage.FreeBytes)
}

func (r room) take(host afloat.HostID, group afloat.GroupID) {
	r.promised[host] += r.needs(host, group)
	r.promisedMemory[host] += r.needsMemory(host, group)
	r.promisedLoad[host] += r.leads[group].loadOn(host)
}

// checkRoom refuses a batch if a new member lacks the disk or the memory even for the data that it would be sent, or
// would have too many replicas. This is
// less strict than fits, which a repair uses to choose hosts, since an estimate must not keep an operator from replacing a host
// with one of the same size.
func (d *driver) checkRoom(ctx context.Context, s *survey, batch []Placement) error {
	sent, states, load := map[afloat.HostID]int64{}, map[afloat.HostID]int64{}, map[afloat.HostID]int{}
	for _, p := range batch {
		if lead, size := s.leads[p.Group], s.sizeOf(p.Group); lead != nil {
			for _, id := range except(p.Hosts, slices.Concat(lead.Voters, lead.Learners)...) {
				sent[id] += size.snapshot + size.log
				load[id] += lead.loadOn(id)
				if r := s.reports[id]; r != nil && r.keepsInMemory(lead) {
					states[id] += lead.SnapshotBytes
				}
			}
		}
	}
	now := d.surveyOf(ctx, sortedKeys(sent)) // earlier batches have taken room, and given some back
	for _, id := range sortedKeys(now.reports) {
		if r := now.reports[id]; !r.holds(sent[id]) {
			return final(fmt.Errorf("host %d cannot take %d MiB more, since %w (%d MiB are free); make room there, or use another host",
				id, sent[id]>>20, errNoRoom, r.Storage.FreeBytes>>20))
		} else if m := r.Memory; states[id] > 0 && m.MostBytes > 0 && m.LiveBytes+states[id] > m.limit() {
			return final(fmt.Errorf("host %d cannot take %d MiB more, since its memory has no room (%d of %d MiB are in use); use another host",
				id, states[id]>>20, m.LiveBytes>>20, m.limit()>>20))
		} else if !r.carries(load[id]) {
			return final(fmt.Errorf("host %d cannot take more replicas, since it has as many as its Config.MaxReplicas allows; use another host", id))
		}
	}
	return nil
}

// errNoRoom marks a new replica that does not fit.
var errNoRoom = errors.New("its disk has no room")

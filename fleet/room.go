package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat"
)

// A host that is filled fails its own groups too, so a replica goes only where it fits. Sizes are estimates,
// and do not count a state machine's own files. So a move also takes its learners back if their host fills all the same.

// spareBytes is what a host is to have left beside the room for compaction: the margin at which it calls itself full, and a file of log that it cannot yet delete.
const spareBytes = 96 << 20

// maxHeapPerStoredByte keeps a heap that is mostly something else from being put down to small replicas.
const maxHeapPerStoredByte = 8

// size is what a new replica is sent.
type size struct{ snapshot, log int64 }

// sizeOf goes by a group's leader.
func (s *survey) sizeOf(group afloat.GroupID) size {
	lead := s.leads[group]
	if lead == nil {
		return size{}
	}
	return size{lead.SnapshotBytes, lead.LogBytes}
}

// unpackedBytes is the size of all that a replica's state was made from.
func (r *Replica) unpackedBytes() int64 { return r.SnapshotBytes + r.LogBytes + r.PackedBytes }

// room has what a plan has promised each host so far.
type room struct {
	*survey
	promised, promisedMemory map[afloat.HostID]int64
	// stored has the size of the snapshots and logs of each host's replicas, but for those whose state it keeps on disk.
	stored map[afloat.HostID]int64
}

func (s *survey) room() room {
	r := room{s, map[afloat.HostID]int64{}, map[afloat.HostID]int64{}, map[afloat.HostID]int64{}}
	inMemory := map[string]bool{}
	for _, report := range s.reports {
		for _, kind := range report.Memory.Kinds {
			inMemory[kind] = true
		}
	}
	for _, lead := range s.leads {
		if inMemory[lead.Kind] {
			for _, id := range lead.members() {
				r.stored[id] += lead.unpackedBytes()
			}
		}
	}
	return r
}

// needs returns what a new replica may come to on a host. A host's groups share the files of its log, so it writes
// the snapshots of all before it can drop much of that. A mirror has a copy of the log, and shares the snapshots.
func (r room) needs(host afloat.HostID, group afloat.GroupID) int64 {
	size := r.sizeOf(group)
	needed := size.snapshot + 2*size.log - r.copied(host, group)
	if r.reports[host].Storage.Mirror != "" {
		needed += size.log
	}
	return max(0, needed)
}

// copied returns how much of a group an earlier run has put on a host, whose free space is the less for it.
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

// needsMemory estimates what a new replica's state adds to a host's heap. That is its snapshot, and whatever its log has added
// since. Most of a log may only overwrite, so it raises the estimate to no more than a replica takes on the leader's host, on average.
// A state may also be several times its snapshot. So if that host's heap is larger than all it has stored, the estimate grows in proportion.
func (r room) needsMemory(host afloat.HostID, group afloat.GroupID) int64 {
	lead := r.leads[group]
	if lead == nil || !slices.Contains(r.reports[host].Memory.Kinds, lead.Kind) {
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
		most = min(most, leader.Memory.LiveBytes/int64(max(1, leader.Replicas.Total-1))) // one may be the directory's
	}
	return max(lead.SnapshotBytes, most)
}

// fits reports whether a host that answers can take one more replica, and still write that one's next snapshot.
func (r room) fits(host afloat.HostID, group afloat.GroupID) bool {
	if m, more := r.reports[host].Memory, r.needsMemory(host, group); more > 0 && m.LiveBytes+r.promisedMemory[host]+more > m.MostBytes {
		return false
	}
	return r.reports[host].holds(r.promised[host] + r.needs(host, group) + r.sizeOf(group).snapshot + spareBytes)
}

// holds reports whether a host has so many bytes free. One that gives no figure, and is not full, could not measure its disk, and must not block a repair.
func (r *Report) holds(bytes int64) bool {
	return !r.Storage.DiskFull && (r.Storage.FreeBytes == 0 || bytes <= r.Storage.FreeBytes)
}

func (r room) take(host afloat.HostID, group afloat.GroupID) {
	r.promised[host] += r.needs(host, group)
	r.promisedMemory[host] += r.needsMemory(host, group)
}

// checkRoom refuses a batch whose new members could not even hold what they would be sent. That is less than a repair asks
// of the hosts that it chooses, since an estimate must not keep an operator from replacing a host with one of the same size.
func (d *driver) checkRoom(ctx context.Context, s *survey, batch []Placement) error {
	sent := map[afloat.HostID]int64{}
	for _, p := range batch {
		if lead, size := s.leads[p.Group], s.sizeOf(p.Group); lead != nil {
			for _, id := range except(p.Hosts, slices.Concat(lead.Voters, lead.Learners)...) {
				sent[id] += size.snapshot + size.log
			}
		}
	}
	now := d.surveyOf(ctx, sortedKeys(sent)) // earlier batches have taken room, and given some back
	for _, id := range sortedKeys(now.reports) {
		if r := now.reports[id]; !r.holds(sent[id]) {
			return final(fmt.Errorf("host %d cannot take %d MiB more, since %w (%d MiB are free); make room there, or use another host",
				id, sent[id]>>20, errNoRoom, r.Storage.FreeBytes>>20))
		}
	}
	return nil
}

// errNoRoom marks a new replica that does not fit.
var errNoRoom = errors.New("its disk has no room")

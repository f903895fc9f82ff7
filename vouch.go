package afloat

import (
	"context"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/internal/replica"
	"github.com/afloat-raft/afloat/status"
)

// Vouch records an operator's statement that this host's disk is the one it last ran on, so that its unproven
// replicas count fully. Use it to revive a group that lacks a quorum after reboots. If the disk is in fact an older
// copy, acknowledged writes may be lost.
//
// The statement applies to the candidates that the host hears at that moment. It may have to be repeated if the
// group's hosts have run for less than two election timeouts, or if one of them stops or starts afterwards.
//
// Vouch first asks every reachable host, and fails with [ErrOldDisk] if one knows the disk to be old. It fails with
// [ErrInvalid] if a host that is now unreachable has shown a newer log since this host started; restarting this host
// gives that log up. Stale replicas cannot be vouched for. If there are any, Vouch covers the others and returns an
// error.
func (h *Host) Vouch(ctx context.Context) error {
	return h.vouch(ctx, func(GroupID) bool { return true })
}

// VouchFor is [Host.Vouch] for the replicas of some groups. The host's other replicas stay as they are.
func (h *Host) VouchFor(ctx context.Context, groups ...GroupID) error {
	groups = slices.Sorted(slices.Values(groups))
	return h.vouch(ctx, func(group GroupID) bool {
		_, found := slices.BinarySearch(groups, group)
		return found
	})
}

func (h *Host) vouch(ctx context.Context, covers func(GroupID) bool) error {
	silent, err := h.askPeers(ctx)
	if err != nil {
		return err
	}
	groups, err := h.Groups(ctx)
	if err != nil {
		return err
	}
	count := map[Standing]int{}
	for _, g := range groups {
		if covers(g.Group) {
			count[g.Standing]++
		}
	}
	stale, old := count[status.Stale], h.store.FoundOld()
	if old && stale > 0 {
		return fmt.Errorf("afloat: %d of host %d's replicas are stale, and stay so: %w. Start the host on its newer disk, "+
			"or bring back the groups' other voters. If those are gone for good, recover the groups", stale, h.config.ID, ErrOldDisk)
	} else if old && count[status.Unproven] > 0 {
		return fmt.Errorf("afloat: host %d is not vouched for: %w. Start it on its newer disk; if that is gone for good, "+
			"first use AcceptOld or `afloat host accept --old`", h.config.ID, ErrOldDisk)
	}
	if err := h.checkNotOutdone(ctx, silent, covers); err != nil {
		return err
	}
	if err := h.eachShard(ctx, func(s *replica.Shard) { s.VouchFor(covers) }); err != nil {
		return err
	}
	if stale > 0 {
		return fmt.Errorf("afloat: vouched for %d of host %d's replicas, but %d are stale, and stay so: they are new or known to have lost writes. "+
			"Each catches up once its group has a leader. If a group can have none, bring back the right disk, or else recover the group",
			count[status.Unproven], h.config.ID, stale)
	}
	return nil
}

// checkNotOutdone refuses to vouch while a host that has shown a newer log is unreachable. The group would otherwise
// elect a leader without that log, which may have acknowledged writes.
func (h *Host) checkNotOutdone(ctx context.Context, silent []HostID, covers func(GroupID) bool) error {
	for _, l := range h.loops {
		_, err := ask(ctx, l, func(s *replica.Shard) (struct{}, error) {
			group, host := s.OutdoneBy(silent, covers)
			if host == 0 {
				return struct{}{}, nil
			}
			return struct{}{}, fmt.Errorf("afloat: host %d is not vouched for: in group %d, host %d has shown a newer log, which may have acknowledged writes, "+
				"and is now silent. Start host %[3]d; or, to go on without that log, restart host %[1]d and vouch again: %[4]w", h.ID(), group, host, ErrInvalid)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/local"
)

// dense saturates the disks of hosts that hold 4,000 groups each: first one by a
// copy that is not paced, then one by a neighbour, then all by neighbours.
func dense(r *rig) error {
	o := local.Options{Hosts: 5, Groups: 4000, ArgsByHost: map[afloat.HostID][]string{subject: {"--pacing=false"}}}
	neighbours := func(phase string, busy func(afloat.HostID) bool) func() error {
		return func() error {
			ctx, stop := context.WithTimeout(r.ctx, 2*r.duration)
			defer stop()
			r.enter(phase)
			defer r.enter("")
			return r.each(func(id afloat.HostID) error {
				if !busy(id) {
					return nil
				}
				return r.caps.saturate(ctx, id, filepath.Join(r.folder, fmt.Sprint("neighbour-", id)))
			})
		}
	}
	return inTurn(
		func() error { return r.up(o, 3*r.wideMB) },
		func() error { return r.offer(10_000) },
		func() error { return r.hold("rest", r.duration) },
		func() error {
			return r.timed("restart", func() error { return r.cluster.Start(r.ctx, subject, local.New) })
		},
		func() error { return r.cluster.AwaitCaughtUp(r.ctx, subject) },
		func() error {
			return r.timed("copy", func() error { return r.cluster.Fleet().Migrate(r.ctx, subject, "pebble", "", nil) })
		},
		neighbours("neighbour", func(id afloat.HostID) bool { return id == 2 }),
		neighbours("neighbours", func(afloat.HostID) bool { return true }),
	)
}

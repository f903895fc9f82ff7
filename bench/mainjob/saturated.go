package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat"
)

// saturated overloads the disks of hosts that hold 4,000 groups each: first one by a
// copy that is not paced, then one by a neighbour, then all by neighbours.
func saturated(r *rig) error {
	s := shape{hosts: 5, groups: 4000, valueBytes: r.scale * 180e6, flags: map[afloat.HostID]string{subject: "--pacing=false"}}
	neighbours := func(phase string, busy func(afloat.HostID) bool) func() error {
		return func() error {
			ctx, stop := context.WithTimeout(r.ctx, r.duration)
			defer stop()
			r.enter(phase)
			defer r.enter("")
			return r.each(func(id afloat.HostID) error {
				if !busy(id) {
					return nil
				}
				return r.caps.Saturate(ctx, id, filepath.Join(r.folder, fmt.Sprint("neighbour-", id)))
			})
		}
	}
	return inTurn(
		func() error { return r.up(s) }, r.offer(10_000),
		func() error { return r.hold("rest", r.duration) },
		func() error { return r.timed("restart", func() error { return r.startSubject(newRelease) }) },
		func() error {
			return r.timed("copy", r.command("storage", "migrate", "--host", subject, "--to", "pebble"))
		},
		neighbours("neighbour", func(id afloat.HostID) bool { return id == 2 }),
		neighbours("neighbours", func(afloat.HostID) bool { return true }),
	)
}

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/afloat-raft/afloat"
)

// storm does what no rollout would: all five hosts copy their whole stores at once, each on the
// capped disk that also holds its log. Run it with and without -host-args --pacing=false.
func storm(r *rig) error {
	s := shape{hosts: 5, groups: 33, valueBytes: r.scale * agedValueBytes}
	if os.Geteuid() != 0 {
		return fmt.Errorf("%w: it mounts file systems, which needs root", errSkipped)
	}
	if err := r.mountMemory(r.images()); err != nil {
		return err
	}
	disk := func(id afloat.HostID) string { return filepath.Join(r.folder, fmt.Sprint("disk-", id)) }
	for id := afloat.HostID(1); int(id) <= s.hosts; id++ {
		if err := r.addOwnDisk(id, disk(id)); err != nil {
			return err
		}
	}
	addDevices := func() (err error) {
		for _, v := range r.volumes {
			err = errors.Join(err, r.caps.AddDevice(v.dir))
		}
		return err
	}
	copyAll := func() error {
		return r.each(func(id afloat.HostID) error {
			evict(disk(id))
			return r.cluster.run(r.ctx, "storage", "migrate", "--host", id, "--to", "pebble", "--into", filepath.Join(disk(id), "second"))
		})
	}
	return inTurn(
		func() error { return r.up(s) },
		func() error { return r.each(func(id afloat.HostID) error { return r.start(id, newRelease) }) }, r.awaitLeadersHome,
		addDevices, r.capDisks, r.offer(agedAppends),
		func() error { return r.hold("rest", r.duration) },
		func() error { return r.timed("copy", copyAll) },
	)
}

// addOwnDisk mounts a new volume on dir, and a folder of it as a host's store. No hard link
// crosses two mounts, so a backend elsewhere on that volume gets a copy of every snapshot.
func (r *rig) addOwnDisk(id afloat.HostID, dir string) error {
	v, err := newVolume(dir, filepath.Join(r.images(), fmt.Sprint(id)), r.scale*roomyVolumeBytes)
	if err != nil {
		return err
	}
	r.volumes = append(r.volumes, v)
	store := filepath.Join(dir, "store")
	return errors.Join(os.Mkdir(store, 0o755), os.Mkdir(filepath.Join(dir, "second"), 0o755), v.bind(store, r.cluster.data(id)))
}

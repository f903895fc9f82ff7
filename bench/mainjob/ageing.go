package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/load"
)

const (
	// storedValueBytes is the size of the values that fill a store.
	storedValueBytes = 4 << 10
	// leastRoundBytes is the log that a host keeps by default. A round of ageing writes at least that much to each host.
	leastRoundBytes = 1 << 30
	// ageingRate is the rate of overwriting, in bytes a second for each host: ten times the real load. At the disk's
	// full speed, the log would leave too little bandwidth for snapshots, and any volume would fill.
	ageingRate = 10 * agedAppends * storedValueBytes
	// stepsPerRound is how often in a round the writes are paced to the rate, and the disk use is measured.
	stepsPerRound = 256
	// A store has levelled off once a round's highest disk use is within levelTolerance of an earlier one's.
	levelTolerance         = 1.03
	leastRounds, maxRounds = 3, 8
)

// unevenTags has a hash tag for each client that stores values. Keys with one tag are in one group, so a
// quarter of the values are in one large group, and an eighth in another. The rest are spread over all groups.
var unevenTags = []string{"{large}", "{large}", "{medium}", "", "", "", "", ""}

// fill sets some keys as fast as the fleet takes them, in some steps with a rest after each. It has a client for each tag.
func (r *rig) fill(tags []string, keys, valueBytes, steps int) error {
	clients := len(tags)
	for _, tag := range tags {
		client, err := r.dial()
		if err != nil {
			return err
		}
		filler, err := load.NewFiller(client, load.Options{
			Name: fmt.Sprintf("%sfiller-%d", tag, len(r.fillers)),
			Keys: keys / clients, Sizes: []load.Size{{Bytes: valueBytes, Weight: 1}}, Timeout: 2 * time.Minute,
		})
		if err != nil {
			return err
		}
		r.fillers = append(r.fillers, filler)
	}
	for step := range steps {
		if step > 0 {
			if err := r.awaitQuiet(); err != nil {
				return err
			}
		}
		if err := r.overwrite(keys/steps + clients); err != nil {
			return err
		}
	}
	return nil
}

// overwrite sets the next keys in turn.
func (r *rig) overwrite(keys int) error {
	var writes errgroup.Group
	for _, filler := range r.fillers {
		writes.Go(func() error { return filler.Write(r.ctx, keys/len(r.fillers)) })
	}
	if err := writes.Wait(); err != nil {
		return fmt.Errorf("store values: %w", err)
	}
	return nil
}

// age overwrites the values until the subject's disk use has levelled off. It notes
// the highest use in the last two rounds, and the bytes written for each byte of values.
//
// Days of load are packed into minutes, on a disk without its cap. That is fair because snapshots and
// compaction fall due by bytes, not by time. The overwrites wait for neither, so the log grows while they run.
func (r *rig) age(name string) error {
	if err := r.caps.LimitDisks(0, 0); err != nil {
		return err
	}
	stepBytes := max(r.shape.valueBytes, r.scale*leastRoundBytes) / stepsPerRound
	_, writtenBefore := r.traffic()
	var peaks []float64
	for !levelled(peaks) {
		if len(peaks) == maxRounds {
			return fmt.Errorf("disk use still grows after %d rounds of overwriting: %.3g bytes", maxRounds, peaks)
		}
		peak := 0.0
		for range stepsPerRound {
			next := time.Now().Add(time.Duration(stepBytes / ageingRate * float64(time.Second)))
			if err := errors.Join(r.overwrite(r.shape.keys(stepBytes)), r.sleep(time.Until(next))); err != nil {
				return err
			}
			peak = max(peak, r.stored(subject))
		}
		peaks = append(peaks, peak)
		if s, err := r.cluster.status(r.ctx); err == nil && !s.host(subject).Up {
			return fmt.Errorf("host %d died with %.2f GB stored, while its values were overwritten: %s", subject, peak/1e9, r.cluster.lastError(subject))
		}
		r.say("%s: round %d stored at most %.2f GB", name, len(peaks), peak/1e9)
	}
	if err := inTurn(r.awaitQuiet, r.awaitMirror); err != nil {
		return err
	}
	r.note(name+"_gb", slices.Max(peaks[len(peaks)-2:])/1e9)
	if _, written := r.traffic(); written > 0 {
		r.note(name+"_bytes_a_byte", (written-writtenBefore)/(stepBytes*stepsPerRound*float64(len(peaks))))
	}
	return r.capDisks()
}

// awaitMirror waits until the subject's mirror, if it has one, holds all that its authority does.
// A mirror that is left behind skips work, and so would seem smaller and cheaper than it is.
func (r *rig) awaitMirror() error {
	return r.await("the mirror has caught up", func(s status) bool {
		storage := s.host(subject).Storage
		return storage.DirtyGroups == 0 && storage.MirrorLagBytes == 0
	})
}

// levelled reports whether the last round's peak of disk use is within levelTolerance of the earlier rounds' highest.
func levelled(peaks []float64) bool {
	last := len(peaks) - 1
	return len(peaks) >= leastRounds && peaks[last] <= levelTolerance*slices.Max(peaks[:last])
}

// stored returns the bytes that a host's store takes. If the host has volumes of its own, it asks their file systems.
func (r *rig) stored(id afloat.HostID) (total float64) {
	if id != subject || len(r.volumes) == 0 {
		return diskUse(r.cluster.data(id))
	}
	for _, v := range r.volumes {
		used, _ := v.space()
		total += used - v.emptyBytes
	}
	return total
}

// traffic returns the bytes that the subject's volumes have read and written.
func (r *rig) traffic() (read, written float64) {
	for _, v := range r.volumes {
		volumeRead, volumeWritten := v.traffic()
		read += volumeRead
		written += volumeWritten
	}
	return read, written
}

// awaitQuiet waits until no store has grown or shrunk for a while.
func (r *rig) awaitQuiet() error {
	const quietFor, noise = 300 * time.Millisecond, 1 << 20
	last, hosts := map[afloat.HostID]float64{}, r.cluster.hosts()
	for changed := time.Now(); time.Since(changed) < quietFor; {
		for _, h := range hosts {
			if now := r.stored(h.ID); math.Abs(now-last[h.ID]) > noise {
				last[h.ID], changed = now, time.Now()
			}
		}
		if err := r.sleep(quietFor / 6); err != nil {
			return fmt.Errorf("wait until the stores stop changing: %w", err)
		}
	}
	return nil
}

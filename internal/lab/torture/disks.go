package torture

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/cli/local"
)

// This file has the faults that tamper with a stopped host's disk.

// wipe empties the killed victim's disk. Half of the time it deletes the watermark too.
func (r *round) wipe() {
	if r.ctx.Err() != nil {
		return // the store is evidence
	}
	r.old, r.rewound = r.victim, true
	data := r.host(r.victim).Data
	r.must(errors.Join(r.panel(r.victim).Flush(), os.RemoveAll(data)))
	if r.coin() {
		r.forgetMark(r.victim)
	}
	r.coin() // a draw that once chose whether a file beside the store went too; it keeps each seed's later faults as they were
}

func (r *round) oldCopy() string { return r.host(r.victim).Data + ".old" }

// keepCopy makes sure that there is an old copy of the victim's disk. It may be from many rounds ago.
func (r *round) keepCopy() {
	if _, err := os.Stat(r.oldCopy()); r.random.IntN(3) > 0 && err == nil {
		return
	}
	r.kill(r.victim)
	r.must(errors.Join(os.RemoveAll(r.oldCopy()), os.CopyFS(r.oldCopy(), os.DirFS(r.host(r.victim).Data))))
	r.start(r.victim)
}

// restore puts the old copy in place of the killed victim's disk.
func (r *round) restore() {
	if r.wipe(); r.ctx.Err() == nil {
		r.must(os.CopyFS(r.host(r.victim).Data, os.DirFS(r.oldCopy())))
	}
}

func wipedDisk(r *round) {
	r.kill(r.victim)
	r.wipe()
	r.startAlone()
}

// twoWipedDisks wipes two disks, which leaves a bare majority to refill them. A group of four would have no majority,
// so it wipes only one if a group may lack a voter.
func twoWipedDisks(r *round) {
	wiped := r.hosts[:2]
	if r.short {
		wiped = wiped[:1]
	}
	r.short = true
	r.kill(wiped...)
	r.wipe()
	for _, id := range wiped[1:] {
		if r.ctx.Err() == nil {
			r.must(errors.Join(r.panel(id).Flush(), os.RemoveAll(r.host(id).Data)))
		}
	}
	r.start(wiped...)
}

func restoredDisk(r *round) {
	r.keepCopy()
	r.endure()
	r.kill(r.victim)
	r.restore()
	r.startAlone()
}

// startAlone starts the victim, which has an old disk, cut off from its peers. It checks that the victim answers
// nothing, and then lets it catch up.
func (r *round) startAlone() {
	r.cut(links(r.hosts[:1], r.hosts[1:], true))
	r.start(r.victim)
	r.expectSilence(r.hosts[:1])
	r.clients.flow()
	r.cut(nil)
}

// oldDiskWithLaggards is the case in which plain Raft loses writes. Three hosts acknowledge writes without the other
// two. One of the three then loses those writes, and can reach only the two that never had them.
func oldDiskWithLaggards(r *round) {
	wiped := r.random.IntN(3) == 0
	if !wiped {
		r.keepCopy()
	}
	laggards, forgetful := r.hosts[1:3], r.hosts[:3]
	r.cut(links(laggards, without(r.hosts, laggards...), true))
	r.linger(3*electionTimeout, 4*electionTimeout)
	r.kill(r.victim)
	if wiped {
		r.wipe()
	} else {
		r.restore()
	}
	r.cut(links(forgetful, r.hosts[3:], true))
	r.start(r.victim)
	r.linger(3*electionTimeout, 4*electionTimeout)
	r.expectSilence(forgetful)
	r.cut(nil)
}

// expectSilence checks P7: the given hosts have a majority only if the victim's old disk counts, so none of them may
// answer a read.
func (r *round) expectSilence(hosts []afloat.HostID) {
	if r.ctx.Err() != nil {
		return
	}
	replicas, _ := r.cluster.Fleet().Groups(r.ctx, r.victim) // a rollout may be restarting it
	for i := range replicas {
		g := &replicas[i]
		r.expect(CatchesUp, g.Standing != "proven", "host %d trusts its old replica of group %d", r.victim, g.Group)
	}
	var asking sync.WaitGroup
	for _, id := range hosts {
		for _, l := range r.clients.ledgers {
			asking.Go(func() {
				client := r.plain(id)
				defer client.close()
				how, _ := outcomeOf(client.do(readTime, "GET", l.key("sum")))
				r.expect(CatchesUp, how != answered, "host %d answers for group %d on the word of host %d's old disk", id, l.group, r.victim)
			})
		}
	}
	asking.Wait()
}

// flip flips one bit in one of the stopped victim's files whose path contains words.
func (r *round) flip(words string) {
	if r.ctx.Err() != nil {
		return
	}
	r.must(r.panel(r.victim).Flush())
	contents := map[string][]byte{}
	var paths []string
	r.must(filepath.WalkDir(r.host(r.victim).Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, words) {
			return err
		}
		if contents[path], err = os.ReadFile(path); len(contents[path]) > 0 {
			paths = append(paths, path)
		}
		return err
	}))
	if len(paths) == 0 {
		return
	}
	path := pick(r.random, paths)
	if r.coin() { // small snapshots are soon replaced, and their damage with them
		path = slices.MaxFunc(paths, func(a, b string) int { return len(contents[a]) - len(contents[b]) })
	}
	b := contents[path]
	used := len(strings.TrimRight(string(b), "\x00")) // files are made ahead of their use
	at := r.random.IntN(max(1, used))
	b[at] ^= 1 << r.random.IntN(8)
	r.must(os.WriteFile(path, b, 0))
	r.flipped = r.victim
	r.tell("  flipped a bit in byte %d of %d in %s", at, len(b), strings.TrimPrefix(path, r.dir+"/"))
}

// flippedBit damages a store. The host may refuse it, if it names the remedy, or serve on, if no answer is wrong.
func flippedBit(r *round) {
	r.kill(r.victim)
	r.flip("")
	switch err := r.tryStart(r.victim, ""); {
	case err == nil:
		r.reach("hosts: started with a flipped bit", 1)
		r.endure()
	case strings.Contains(err.Error(), "empty the folder"):
		r.reach("hosts: refused a damaged store", 1)
	default:
		r.broke(Heals, "a damaged host names no remedy: %v", err)
	}
	r.renew()
}

// renew empties a damaged disk, so that the damage cannot come to light in a later round, beside another host's.
func (r *round) renew() {
	r.kill(r.victim)
	r.wipe()
	r.start(r.victim)
}

// flippedBitInMirror asks for a switch to a damaged mirror. Either that is refused, or the new authority is whole.
func flippedBitInMirror(r *round, beginChange func()) {
	defer beginChange()
	r.migrateVictim(r.otherBackend())()
	report, err := r.cluster.Fleet().Report(r.ctx, r.victim)
	r.must(err)
	mirror := report.Storage.Mirror
	r.must(r.cluster.Stop(r.ctx, r.victim))
	r.flip("/" + mirror + "-")
	r.start(r.victim) // a mirror never keeps a host from serving
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	if err := r.cluster.Fleet().Migrate(ctx, r.victim, mirror, "", nil); err != nil {
		r.tell("  the switch was refused: %.300v", err)
		r.reach("hosts: refused to switch to a damaged mirror", 1)
		r.checked(OneBackend, 1)
	} else {
		r.reach("hosts: switched to a mirror whose damage was mended or harmless", 1)
		r.kill(r.victim)
		r.verify(r.victim)
	}
	r.renew()
}

// returnToOldRelease crashes a host, rolls its store back offline, and checks that the old release starts with all of
// its replicas.
func returnToOldRelease(r *round, beginChange func()) {
	defer beginChange()
	if r.committing.Load() {
		r.outage(true, r.victim)
		return
	}
	if to := r.otherBackend(); to == "pebble" {
		r.migrateVictim(to)()
	}
	r.heal()
	r.kill(r.victim)
	rebooted := r.coin()
	if rebooted {
		r.reboot(r.victim, r.random)
	}
	if r.tryStart(r.victim, local.Old) == nil {
		r.broke(OneBackend, "the old release runs on host %d, whose authority it cannot read", r.victim)
	}
	r.rollBack(r.victim)
	// Cut off from its peers, it can show only what it has itself.
	r.cut(links(r.hosts[:1], r.hosts[1:], true))
	defer r.cut(nil)
	if err := r.tryStart(r.victim, local.Old); err != nil {
		r.broke(Reversible, "%v", err)
	}
	replicas, err := r.cluster.Fleet().Groups(r.ctx, r.victim)
	if r.must(err); err != nil {
		return
	}
	whole := 0
	for i := range replicas {
		if standing := replicas[i].Standing; standing == "proven" || rebooted && standing == "unproven" {
			whole++
		}
	}
	r.expect(Reversible, whole == groupCount+1, "host %d went back with only %d whole replicas", r.victim, whole)
}

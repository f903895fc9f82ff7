package main

// This stage archives the payments, restores them to a time, and promotes a standby.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
)

// archivedCut is a cut that the archiver has reported as restorable. Its interval runs from the cut's instant until it
// was stored.
type archivedCut struct {
	interval
	number, time string
}

var cutLine = regexp.MustCompile(`cut (\d+) of (\S+) can be restored.* stored in (\S+)\)`)

func cutsIn(said string) (cuts []archivedCut) {
	for _, match := range cutLine.FindAllStringSubmatch(said, -1) {
		at, err := time.Parse(time.RFC3339Nano, match[2])
		must(err)
		took, err := time.ParseDuration(match[3])
		must(err)
		cuts = append(cuts, archivedCut{interval{at.Sub(began), at.Sub(began) + took + time.Millisecond}, match[1], match[2]})
	}
	return cuts
}

// newKey makes a key pair for the archive's encryption, and returns the path of its two files, without their
// extensions.
func (r *run) newKey(name string) string {
	identity, err := age.GenerateHybridIdentity()
	must(err)
	path := filepath.Join(r.scratch(), name)
	must(os.WriteFile(path+".key", []byte(identity.String()), 0o600))
	must(os.WriteFile(path+".pub", []byte(identity.Recipient().String()), 0o600))
	return path
}

func archivedPayments(r *run) {
	l := r.foundPayments()
	l.startPayers()
	folder, oldKey, newKey := r.scratch()+"/archive", r.newKey("old"), r.newKey("new")
	reading := fmt.Sprintf("--from %s --key %s.key --program %s", folder, newKey, r.programs[1])
	archiver := r.begin("archive --to %s --encrypt-to %s.pub --every 1s -v", folder, oldKey)
	awaitCut := func() {
		since := now()
		r.await("archived", func(fleetStatus) bool {
			cuts := cutsIn(archiver.out.String())
			return len(cuts) > 0 && cuts[len(cuts)-1].From > since
		}, pArchiveGoesOn)
	}
	awaitCut()
	follow := fmt.Sprintf("standby %s --key %s.key --dir %s/standby", reading, oldKey, r.scratch())
	standby := r.begin("%s --program %s", follow, r.programs[0])

	rollout := r.begin("rollout forward --to-release v2")
	for _, f := range shuffled(r, killed, paused, cut, unpowered, wiped, blackout) {
		r.inject("forward", f, pick(r, r.hosts...), pArchiveGoesOn)
		time.Sleep(r.between(0, 1))
		for _, op := range []*operation{archiver, standby} {
			op.interrupt()
			op.resume()
		}
	}
	rollout.finish(pEmbedded)
	r.insist(pEmbedded, "rollout forward --to-release v2") // for a host that has slipped
	r.insist(pEmbedded, "rollout commit --yes")
	awaitCut()
	standby.interrupt()
	standby = r.begin("%s", follow)

	archiver.interrupt()
	archiver = r.begin("archive --to %s --encrypt-to %s.pub --every 1s -v", folder, newKey)
	archiver.reach("has new snapshots")
	splitting := now()
	r.splitGroups(r.followFeed())
	awaitCut()
	var amongSplits []archivedCut
	for _, c := range cutsIn(archiver.out.String()) {
		if c.From > splitting {
			amongSplits = append(amongSplits, c)
		}
	}
	chosen := pick(r, amongSplits...)
	r.mark("a restore to a time", pLiveDrill)
	r.drill(shape{groups: r.groups, payments: true, programs: r.programs[1:]}, func(d *run) {
		d.insist(pArchivedCut, "restore %s --at %s --yes", reading, chosen.time)
		r.checkCut(d, chosen)
	})

	archiver.interrupt()
	archiver = r.begin("archive --to %s --encrypt-to %s.pub -v", folder, newKey)
	awaitCut()
	r.promote(archiver, standby, reading)
	r.mark("the last transfers arrive", 0, pMoneyAddsUp)
	l.stop()
	r.addsUp()
	r.insist(pArchiveGoesOn, "archive check --from %s --key %s.key", folder, newKey)
	r.expectSealed(folder)
}

// promote kills every host, and promotes the standby. The old fleet comes back once the standby serves.
func (r *run) promote(archiver, standby *operation, reading string) {
	var up func(*host)
	r.drill(shape{groups: r.groups, payments: true, programs: r.programs[1:]}, func(d *run) {
		time.Sleep(r.between(0, 5))
		r.mark("every host is killed, and the standby is promoted", 0, pPromotion)
		killed := now()
		up = r.stopped(false, r.hosts...)
		promotion := d.begin("promote %s --dir %s/standby --yes", reading, r.scratch())
		promotion.finish(pPromotion)
		served := now()
		standby.finish(pPromotion)
		for _, c := range cutsIn(archiver.out.String()) {
			if strings.Contains(promotion.out.String(), "ends with cut "+c.number+" of") {
				r.note("the promotion lost %v, and served %v after the kill", killed-c.From, served-killed)
				r.expect(pPromotion, killed-c.From <= 10*time.Second && served-killed <= time.Minute, "it lost %v, and took %v", killed-c.From, served-killed)
				r.checkCut(d, c)
				return
			}
		}
		r.broke([]promise{pPromotion}, "the promotion took a cut that the archiver has not told of: %s", promotion.out.String())
	})
	for _, h := range r.hosts {
		up(h)
	}
	archiver.reach("fenced too")
	archiver.interrupt()
	r.expect(pPromotion, strings.Contains(archiver.out.String(), "fenced too"), "the old fleet's archiver has not met the fence, and fenced its fleet: %s", tail(archiver.out.String()))
	r.insist(pPromotion, "fence --undo") // The old fleet's own record is still to be checked.
	r.heal()
}

// checkCut judges a fleet that was restored from a cut. No payer may have spent more than it had asked to by the cut's instant.
func (r *run) checkCut(d *run, c archivedCut) {
	asked, seen := map[string]int64{}, map[[2]string]bool{}
	for _, a := range r.load.soFar() {
		if transfer := [2]string{a.Object, a.ID}; a.Op == opAdd && a.Call < c.From+time.Millisecond && !seen[transfer] { // The rig's clock is not the wall's.
			seen[transfer], asked[a.Object] = true, asked[a.Object]+number(a.Value)
		}
	}
	for _, g := range r.load.groups {
		got := d.untilAnswered(pArchivedCut, &request{attempt: attempt{Object: g.tag, Op: opGet}})
		d.expect(pArchivedCut, number(got.text) <= asked[g.tag], "in cut %s, payer %d has spent %q, and had asked for only %d", c.number, g.id, got.text, asked[g.tag])
	}
	r.checkRestoredPayments(d, c.interval, pArchivedCut)
}

func (r *run) expectSealed(folder string) {
	files, _ := filepath.Glob(folder + "/*/*")
	unpacker, err := zstd.NewReader(nil)
	must(err)
	for _, file := range files {
		data, err := os.ReadFile(file)
		must(err)
		unpacked, _ := unpacker.DecodeAll(data, nil) // Only what is in the clear can be unpacked.
		r.expect(pArchiveSealed, !bytes.Contains(append(unpacked, data...), []byte(keyMark+"payer")), "%s has a payer's name in the clear", file)
	}
}

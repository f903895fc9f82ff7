package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// reboot does to a stopped host's machine what a reboot would.
func (r rig) reboot(id afloat.HostID) {
	r.Helper()
	r.check(afloat.ForgetMark(afloat.Config{Cluster: r.Spec().Name, ID: id, Dir: r.data(id)}))
}

// awaitStatusText returns the first status that has some words.
func (r rig) awaitStatusText(words string) (text string) {
	r.Helper()
	defer func() {
		if !strings.Contains(text, words) {
			r.Logf("status says:\n%s", text)
		}
	}()
	r.eventually(fmt.Sprintf("status says %q", words), func() bool { text = r.statusText(); return strings.Contains(text, words) })
	return text
}

// expectRefilled waits for a healthy fleet, and demands that status, the metrics and the console all show which stores are new.
func (r rig) expectRefilled(last afloat.HostID, hosts string) {
	r.Helper()
	r.check(r.AwaitCaughtUp(r.ctx, last))
	command := "`afloat host accept --host " + hosts + "`"
	if text := r.awaitStatusText("yes: all "); !strings.Contains(text, command) {
		r.Fatalf("status does not give %s:\n%s", command, text)
	}
	r.awaitPage(last, "/metrics", "\nafloat_store_accepted 0\n")
	r.awaitPage(last, "/console/data/fleet", command)
	if st := r.status(); !slices.Contains(st.Unaccepted, last) || st.Hosts[last-1].Accepted {
		r.Fatalf("status is %+v", st)
	}
}

// expectWaiting demands that all of a host's replicas come to wait for the stores of hosts 1 and 2, and that this is shown everywhere.
func (r rig) expectWaiting(id afloat.HostID) {
	r.Helper()
	const command = "`afloat host accept --host 1,2`"
	r.awaitPage(id, "/metrics", fmt.Sprintf("\nafloat_replicas_awaiting_acceptance %d\n", r.Spec().Groups+1))
	r.awaitPage(id, "/console/data/fleet", "waits for acceptance")
	r.awaitLine([]string{r.LogFile(id)}, "level=WARN", "afloat host accept --host 1,2")
	r.refuses(command, newProgram, r.operatorArgs("status")...)
	if st := r.status(); st.Healthy || !slices.Equal(st.AwaitsAcceptance, []afloat.HostID{1, 2}) {
		r.Fatalf("status is %+v", st)
	}
}

func (r rig) awaitPage(id afloat.HostID, path, words string) {
	r.Helper()
	r.eventually(fmt.Sprintf("%s of host %d says %q", path, id, words), func() bool {
		_, body := fetch(http.DefaultClient, "http://"+r.Hosts()[id-1].Admin+path, "")
		return strings.Contains(body, words)
	})
}

// expectNoBalance demands that a read gets no answer. Only time can show that something does not happen: this is three election timeouts.
func (r rig) expectNoBalance(client *kv.Client) {
	r.Helper()
	brief, cancel := context.WithTimeout(r.ctx, 3*time.Second)
	defer cancel()
	if value, _, err := client.Get(brief, "balance"); err == nil {
		r.Fatalf("read %q from hosts that cannot know the last write", value)
	}
}

func (r rig) deposit(client *kv.Client, amount, want int64) {
	r.Helper()
	if sum, err := client.IncrBy(r.ctx, "balance", amount); err != nil || sum != want {
		r.Fatalf("adding %d made %d, not %d: %v", amount, sum, want, err)
	}
}

// A mount is broken, and the machines reboot one at a time, each on the disk beneath its volume. The operator
// heeds no warning. The mount is then mended, and the machines reboot together.
func TestARollingRebootWithoutVolumesLosesNoWrite(t *testing.T) {
	r := newRig(t, local.Options{Groups: 4, Release: local.New})
	client, balance := r.dial(), int64(100)
	r.deposit(client, balance, balance)
	deposit := func(times int) {
		for range times {
			balance++
			r.deposit(client, 1, balance)
		}
	}
	rebootWithoutVolume := func(id afloat.HostID) {
		r.check(r.Stop(r.ctx, id))
		r.reboot(id)
		r.check(errors.Join(os.Rename(r.data(id), r.data(id)+".volume"), r.Start(r.ctx, id, "")))
	}
	rebootWithoutVolume(1)
	r.expectRefilled(1, "1")
	deposit(10)
	rebootWithoutVolume(2)
	r.expectRefilled(2, "1,2")
	deposit(10)
	for _, id := range []afloat.HostID{3, 4} {
		rebootWithoutVolume(id)
		r.expectWaiting(id)
		deposit(15)
	}
	rebootWithoutVolume(5)
	r.expectNoBalance(client)

	r.kill(1, 2, 3, 4, 5)
	for _, h := range r.Hosts() {
		r.reboot(h.ID)
		r.check(errors.Join(os.Rename(h.Data, h.Data+".beneath"), os.Rename(h.Data+".volume", h.Data)))
	}
	for _, h := range r.Hosts() {
		r.check(r.Start(r.ctx, h.ID, ""))
	}
	// The volumes of hosts 1 and 2 have lost their seats, and the other three have rebooted.
	r.awaitStatusText("if the disks of hosts 3, 4, 5 were not restored from a backup since they last ran, and no copy of them has run, run `afloat host vouch --host 3,4,5`")
	r.expectNoBalance(client)
	for _, id := range []afloat.HostID{3, 4, 5} {
		r.operate("host vouch", "--host", id)
	}
	r.deposit(client, 0, 150)
	if text := r.awaitStatusText("yes: all "); strings.Contains(text, "accept") {
		t.Fatalf("every host is on its own volume again, and status says:\n%s", text)
	}
	for _, h := range r.Hosts() {
		if got := r.readOn(h.ID, "balance"); got != "150" {
			t.Errorf("host %d has a balance of %s", h.ID, got)
		}
	}
}

func TestThreeDisksDieInTurnAndTheThirdWaitsUntilTheOthersAreAccepted(t *testing.T) {
	onBothReleases(t, func(r rig, load *traffic) {
		replaceDisk := func(id afloat.HostID) {
			r.kill(id)
			r.check(errors.Join(os.RemoveAll(r.data(id)), r.Start(r.ctx, id, "")))
		}
		replaceDisk(1)
		r.expectRefilled(1, "1")
		replaceDisk(2)
		r.expectRefilled(2, "1,2")
		replaceDisk(3)
		r.expectWaiting(3)

		// None of these accepts the two stores.
		r.says("exists already", "init")
		r.says("host 2: "+r.data(2), "host accept", "--host=1,2", "--dry-run")
		r.refuses("`afloat host accept --host 1,2`", newProgram, r.operatorArgs("host accept", "--host", 3)...)
		r.refuses("`afloat host accept --host 1,2`", newProgram, r.operatorArgs("host safe-to-stop", "--host", 4)...)
		load.flows()
		r.expectWaiting(3)

		r.says("real volume", "host accept", "--host=1,2")
		r.says("accepted already", "host accept", "--host=1,2,3")
		if text := r.awaitStatusText("yes: all "); strings.Contains(text, "accept") {
			r.Fatalf("every store is accepted, and status says:\n%s", text)
		}
		r.kill(4, 5) // from here on there is no quorum without all three new disks
	})
}

// Host 5 runs on a new machine under its own id, and makes a majority with hosts 3 and 4. Its first machine never
// reboots, so its mark vouches for its disk when it returns. With hosts 1 and 2 it is a majority that lacks the last write.
func TestAHostThatRanOnAnotherMachineDoesNotOutvoteWritesWhenItReturns(t *testing.T) {
	r := newRig(t, local.Options{Groups: 1, Release: local.New})
	client := r.dial()
	r.deposit(client, 100, 100)
	r.kill(5)
	elsewhere := r.spawn("--cluster", r.File(), "--id", 5, "--data", filepath.Join(t.TempDir(), "store"), "--runtime-dir", afloattest.RuntimeDir(t))
	r.awaitLine([]string{elsewhere.log}, "msg=serving")
	r.operate("host accept", "--host", 5)
	r.awaitStatusText("yes: all ")
	for _, id := range []afloat.HostID{1, 2} {
		r.readOn(id, "balance") // so it has the entry that gave the new machine its seat
		r.check(r.Stop(r.ctx, id))
	}
	r.deposit(client, 50, 150)

	elsewhere.kill()
	r.kill(3, 4)
	for _, id := range []afloat.HostID{1, 2, 5} {
		r.check(r.Start(r.ctx, id, ""))
	}
	r.expectNoBalance(client)
	r.check(r.Start(r.ctx, 3, ""))
	r.deposit(client, 1, 151)

	r.check(r.AwaitCaughtUp(r.ctx, 5))
	r.revive(4)
	r.kill(1, 3) // from here on there is no quorum without the first machine
	r.deposit(client, 1, 152)
}

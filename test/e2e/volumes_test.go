package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/kv"
)

// byHand is a cluster of three hosts with no supervisors. Each store is in a folder that stands for its volume.
type byHand struct {
	shell
	cluster       fleet.Cluster
	file, runtime string
	hosts         []process
}

// foundByHand returns once the key "balance" holds 100.
func foundByHand(t *testing.T) *byHand {
	b := &byHand{shell: newShell(t), runtime: afloattest.RuntimeDir(t)}
	dir, cluster := b.handMade(3)
	for i := range cluster.Hosts {
		cluster.Hosts[i].Data = filepath.Join(cluster.Hosts[i].Data, "store")
	}
	b.cluster, b.file = cluster, filepath.Join(dir, "cluster.json")
	b.check(cluster.Save(b.file))
	b.startAll(b.runtime)
	b.found("--cluster", b.file)
	b.awaitHealthy()
	b.add(100, 100)
	return b
}

func (b *byHand) startAll(runtime string) {
	b.hosts = nil
	for _, h := range b.cluster.Hosts {
		b.hosts = append(b.hosts, b.spawn("--cluster", b.file, "--id", h.ID, "--runtime-dir", runtime))
	}
}

func (b *byHand) killAll() {
	for _, p := range b.hosts {
		p.kill()
	}
}

func (b *byHand) awaitAllSay(words ...string) {
	b.Helper()
	for _, p := range b.hosts {
		b.awaitLine([]string{p.log}, words...)
	}
}

func (b *byHand) status() string {
	out, _ := b.command(newProgram, "status", "--cluster", b.file).CombinedOutput()
	return string(out)
}

func (b *byHand) awaitHealthy() {
	b.Helper()
	b.eventually("the cluster is healthy", func() bool { return strings.Contains(b.status(), "yes: all 3 hosts are up") })
}

func (b *byHand) add(amount, want int64) {
	b.Helper()
	client, err := kv.Dial(b.ctx, kv.ClientOptions{Addrs: []string{b.cluster.Hosts[0].Client}})
	b.check(err)
	defer client.Close()
	if sum, err := client.IncrBy(b.ctx, "balance", amount); err != nil || sum != want {
		b.Fatalf("adding %d made %d, not %d: %v", amount, sum, want, err)
	}
}

// unmountAll kills every host, and leaves an empty folder in the place of each volume, whose paths it returns.
func (b *byHand) unmountAll() (volumes []string) {
	b.killAll()
	for _, h := range b.cluster.Hosts {
		volume := filepath.Dir(h.Data)
		b.check(errors.Join(os.Rename(volume, volume+".away"), os.Mkdir(volume, 0o700)))
		volumes = append(volumes, volume)
	}
	return volumes
}

// No disk is touched, so no replica may end up stale.
func TestHostsThatRanOnceWithAnotherRuntimeFolderServeOn(t *testing.T) {
	b := foundByHand(t)
	for i, runtime := range []string{afloattest.RuntimeDir(t), b.runtime} {
		b.killAll()
		b.startAll(runtime)
		b.awaitAllSay("lowering the standing", "to=unproven")
		b.awaitHealthy()
		b.add(1, int64(101+i))
	}
}

func TestHostsWhoseVolumesAreAllMissingWaitAndServeWhenTheyReturn(t *testing.T) {
	moveBack := func(b *byHand, volume string) {
		b.check(errors.Join(os.Rename(volume, volume+".beneath"), os.Rename(volume+".away", volume)))
	}
	for name, giveBack := range map[string]func(b *byHand, volumes []string){
		"with a restart": func(b *byHand, volumes []string) {
			b.killAll()
			for _, volume := range volumes {
				moveBack(b, volume)
			}
			b.startAll(b.runtime)
		},
		"moved back, after a while with no folder": func(b *byHand, volumes []string) {
			for _, volume := range volumes {
				b.check(os.Rename(volume, volume+".beneath"))
			}
			b.awaitAllSay("starting afresh")
			for _, volume := range volumes {
				b.check(os.Rename(volume+".away", volume))
			}
		},
		"mounted over": func(b *byHand, volumes []string) {
			for _, volume := range volumes {
				b.succeeds("mount", "--bind", volume+".away", volume)
				b.Cleanup(func() { b.check(exec.Command("umount", "--lazy", volume).Run()) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "mounted over" && (os.Getenv("AFLOAT_LONG") == "" || os.Geteuid() != 0) {
				t.Skip("this needs root, and AFLOAT_LONG=1")
			}
			b := foundByHand(t)
			volumes := b.unmountAll()
			for range 2 { // a restart on the empty folder must not make it look new
				b.killAll()
				b.startAll(b.runtime)
				b.awaitAllSay("msg=waiting", "check that this host's volume is mounted")
			}
			if status := b.status(); strings.Contains(status, "yes: all") || !strings.Contains(status, "mount the hosts' volumes") {
				t.Fatalf("with no volumes, the status is:\n%s", status)
			}
			giveBack(b, volumes)
			b.awaitHealthy()
			b.add(1, 101)
		})
	}
}

func TestAClusterWhoseDataIsMeantToBeGoneCanBeFoundedAgain(t *testing.T) {
	b := foundByHand(t)
	b.unmountAll()
	b.startAll(b.runtime)
	b.refuses("no token was given", newProgram, "init", "--cluster", b.file)
	b.found("--cluster", b.file)
	b.awaitHealthy()
	b.add(1, 1)
}

func TestAStoreWhoseMarkIsForgottenIsUnproven(t *testing.T) {
	b := foundByHand(t)
	b.killAll()
	b.succeeds(newProgram, "store", "forget", "--data", b.cluster.Hosts[0].Data, "--runtime-dir", b.runtime)
	b.startAll(b.runtime)
	b.awaitLine([]string{b.hosts[0].log}, "lowering the standing", "to=unproven")
}

func TestVouchingForStaleReplicasFails(t *testing.T) {
	b := foundByHand(t)
	b.killAll()
	data := b.cluster.Hosts[0].Data
	b.check(os.CopyFS(data+".old", os.DirFS(data)))
	b.startAll(b.runtime)
	b.awaitHealthy()
	b.killAll()
	b.check(errors.Join(os.RemoveAll(data), os.Rename(data+".old", data)))
	b.awaitLine([]string{b.spawn("--cluster", b.file, "--id", 1, "--runtime-dir", b.runtime).log}, "msg=serving")
	b.refuses("are stale", newProgram, "host", "vouch", "--cluster", b.file, "--host", 1)
}

// The groups that keep a quorum refill the seven hosts on the disks beneath their volumes, and go on
// taking writes there. The others stop. When the volumes return, every group serves and has every write.
func TestSevenOfTenVolumesGoMissingUnderLoadAndReturn(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 10, Zones: 10, Replicas: 3, Groups: 32})
	load := r.startTraffic()
	groups, err := r.Fleet().Groups(r.ctx, 1)
	r.check(err)
	// Two of this group's hosts keep their volumes, and the third does not.
	group := groups[len(groups)-1]
	var members []afloat.HostID
	for _, m := range group.Members {
		members = append(members, m.Host)
	}
	missing := []afloat.HostID{members[0]}
	for _, h := range r.Hosts() {
		if len(missing) < 7 && !slices.Contains(members, h.ID) {
			missing = append(missing, h.ID)
		}
	}

	for _, id := range missing {
		r.check(r.Kill(r.ctx, id))
	}
	for _, id := range missing {
		r.check(os.Rename(r.data(id), r.data(id)+".away"))
		r.check(r.Start(r.ctx, id, ""))
	}
	var beneath afloat.GroupStatus
	provenWith := func(seat func(afloat.GroupStatus) bool) func() bool {
		return func() bool {
			held, _ := r.Fleet().Groups(r.ctx, members[0])
			return slices.ContainsFunc(held, func(g afloat.GroupStatus) bool { return g.Group == group.Group && g.Standing == "proven" && seat(g) })
		}
	}
	r.eventually(fmt.Sprintf("host %d has rejoined group %d without its volume", members[0], group.Group),
		provenWith(func(g afloat.GroupStatus) bool { beneath = g; return true }))

	for _, id := range missing {
		r.check(errors.Join(os.Rename(r.data(id), r.data(id)+".beneath"), os.Rename(r.data(id)+".away", r.data(id))))
	}
	r.eventually("its volume has had to rejoin, and has a new seat", provenWith(func(g afloat.GroupStatus) bool { return g.Seat.Index > beneath.Seat.Index }))
	r.eventually("the fleet is healthy", func() bool {
		out, _ := r.command(newProgram, r.operatorArgs("status")...).Output()
		return strings.Contains(string(out), "yes: all 10 hosts are up")
	})
	load.verify()
}

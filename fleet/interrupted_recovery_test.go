package fleet

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/internal/testenv"
)

// recoverForSteps carries out a plan with a client that is killed after so many requests that change something.
func (f *testFleet) recoverForSteps(plan Recovery, steps int) {
	c := f.newClient(ClientOptions{})
	var sent atomic.Int32
	c.http.Transport = meddler{c.http.Transport, func(r *http.Request, send func() (*http.Response, error)) (*http.Response, error) {
		if r.Method == http.MethodPost && int(sent.Add(1)) > steps || r.Method == http.MethodGet && int(sent.Load()) > steps {
			return nil, final(errors.New("killed"))
		}
		return send()
	}}
	if err := c.Recover(f.ctx, plan); int(sent.Load()) <= steps {
		f.must(err)
	}
}

// recoverOnceMore does what an operator is told to after a command that was killed.
func (f *testFleet) recoverOnceMore(group afloat.GroupID, dead ...afloat.HostID) {
	f.t.Helper()
	f.Client = f.newClient(ClientOptions{})
	plan, err := f.PlanRecovery(f.ctx, group, dead)
	if err == nil {
		err = f.Recover(f.ctx, plan)
	} else if strings.Contains(err.Error(), "needs no recovery") {
		err = nil
	}
	f.must(err)
}

// disaster befalls a fleet whose directory and only group are on hosts 1 to 3. strike returns the hosts that are gone.
type disaster struct {
	lost   []afloat.GroupID
	strike func(*testFleet) []afloat.HostID
}

var disasters = map[string]disaster{
	"a majority is gone": {[]afloat.GroupID{DirectoryGroup, 1}, func(f *testFleet) []afloat.HostID {
		f.stop(2, 3)
		return []afloat.HostID{2, 3}
	}},
	"every host is restored": {[]afloat.GroupID{DirectoryGroup, 1}, func(f *testFleet) []afloat.HostID {
		f.restoreAll()
		return nil
	}},
	"the directory has no replica": {[]afloat.GroupID{DirectoryGroup}, func(f *testFleet) []afloat.HostID {
		f.must(f.move(1, 4, 5))
		for _, id := range []afloat.HostID{1, 2, 3} {
			f.stop(id)
			f.discard(id)
		}
		f.startOld(1, 2, 3)
		f.accept(1, 2, 3)
		return nil
	}},
	"the directory has no host": {[]afloat.GroupID{DirectoryGroup}, func(f *testFleet) []afloat.HostID {
		f.enrol(6, "c")
		f.must(f.move(1, 4, 5, 6))
		f.stop(1, 2, 3)
		f.file.Hosts = append(f.file.Hosts, f.agent(6).Self())
		return []afloat.HostID{1, 2, 3}
	}},
	"the survivor of a recovery is gone too": {[]afloat.GroupID{DirectoryGroup, 1}, func(f *testFleet) []afloat.HostID {
		f.stop(2, 3)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 2, 3)))
		f.must(f.Recover(f.ctx, f.planRecovery(1, 2, 3)))
		for _, id := range []afloat.HostID{4, 5} {
			_, err := f.agent(id).head(f.ctx)
			f.must(err)
		}
		f.stop(1)
		f.startOld(2, 3)
		return []afloat.HostID{1}
	}},
}

// restoreAll makes a new cluster of all that the hosts' stores hold now.
func (f *testFleet) restoreAll() {
	f.t.Helper()
	hosts := sortedKeys(f.agents)
	cluster, backups := f.agent(hosts[0]).Host().ClusterID(), map[afloat.HostID][]byte{}
	f.stop(hosts...)
	for _, id := range hosts {
		c := f.config(id, "v1")
		c.Cluster, c.Kinds = f.file.Name, append(c.Kinds, DirectoryKind())
		var backup strings.Builder
		f.must(afloat.ExportStore(c, &backup))
		backups[id] = []byte(backup.String())
	}
	f.restoreInto(cluster.Fork(), backups, hosts...)
	f.accept(hosts...)
}

// Each case is killed after one of its first 20 requests that change something. To save time, only every thirteenth of the 280 cases is run.
func TestARecoveryIsFinishedWhereverItWasKilled(t *testing.T) {
	t.Parallel()
	cases := 0
	for _, name := range sortedKeys(disasters) {
		d := disasters[name]
		for _, cut := range d.lost {
			for _, restored := range []bool{false, true} {
				for steps := range 20 {
					if cases++; cases%13 != 0 || restored && len(d.lost) == 1 { // no backup has a cached copy
						continue
					}
					t.Run(fmt.Sprintf("%s/%s/restored %v/%d", name, groupName(cut), restored, steps), func(t *testing.T) {
						t.Parallel()
						testenv.Run(t, func(t *testing.T) { d.killAndFinish(t, cut, steps, restored) })
					})
				}
			}
		}
	}
}

// killAndFinish kills the recovery of one group, has every host restored from a backup of that moment if need be, and recovers all groups again.
func (d disaster) killAndFinish(t *testing.T, cut afloat.GroupID, steps int, restored bool) {
	f := newFleet(t, 5, 1, 3)
	f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 3}}, []afloat.HostID{1, 2, 3}
	f.up("v1").countTo(2, 1, 2, 3)
	f.awaitHealth()
	dead := d.strike(f)
	if cut != DirectoryGroup {
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, dead...)))
	}
	f.recoverForSteps(f.planRecovery(cut, dead...), steps)
	f.must(sleep(f.ctx, 3*time.Second)) // in which the survivor hears its old peers
	if restored {
		f.restoreAll()
	}
	for _, group := range d.lost {
		f.recoverOnceMore(group, dead...)
	}
	f.must(f.repair(dead...))
	f.expectCount(2)
	if st, err := f.Status(f.ctx); err != nil || strings.Contains(fmt.Sprint(st.Problems), "two histories") {
		t.Errorf("status says %q (%v)", st.Problems, err)
	}
	f.awaitHealth()
}

// The backups were taken when a recovery had placed the directory on its survivor alone.
func TestARestoreRefillsTheHostsThatAnUnfinishedRecoveryHadNotReached(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.stop(2, 3)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 2, 3)))
		_, err := f.agent(4).head(f.ctx)
		f.must(err)
		f.stop(1)
		for _, id := range []afloat.HostID{1, 2, 3} {
			f.reimport(id)
		}
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup)))
		f.expectMembers(DirectoryGroup, "1,2,3", "")
	})
}

// Hosts 1 to 3 have tombstones of the directory.
func TestTheDirectoryIsMadeAnewOnAHostThatItHadLeft(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startApart(t)
		f.must(errors.Join(f.move(DirectoryGroup, 5, 6, 7), f.move(1, 1, 2, 3)))
		f.awaitStatus("host 1 has left", func(st Status) bool { return st.Healthy && st.Hosts[0].Replicas.Total == 1 })
		f.stop(5, 6, 7)
		f.must(errors.Join(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 5, 6, 7)), f.repair(5, 6, 7)))
		f.awaitHealth()
	})
}

// The operator's clock was once a year ahead, so the time no longer raises the epoch. The same backup is then restored twice.
func TestTwoRecoveriesDoNotTieThoughTheEpochIsAheadOfTheClock(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 1, 0, 1, "v1")
		f.restoreAll()
		f.clock = func() time.Time { return time.Now().AddDate(1, 0, 0) }
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup)))
		cluster, backups, made := f.agent(1).Host().ClusterID(), f.backUp(1), map[afloat.Incarnation]bool{}
		for hours := range time.Duration(2) {
			f.stop(1)
			f.restoreInto(cluster, backups, 1)
			f.accept(1)
			f.clock = func() time.Time { return time.Now().Add(hours * time.Hour) }
			f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup)))
			made[f.known.Load().Incarnation] = true
		}
		if len(made) != 2 {
			t.Fatalf("both recoveries made %v", made)
		}
	})
}

// A member's key can stop a group by a false record, but no longer for good.
func TestAGroupThatAFalseRecordHasStoppedIsRecoveredWithAllItsWrites(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := startFleet(t, 3, 1, 3, "v1")
		f.countTo(3)
		st, err := f.agent(1).Host().Group(1).Status(f.ctx)
		f.must(err)
		forged := f.agent(3).Directory().withRecord(afloat.Recoveries{1: {st.Incarnation.Recovered(1)}})
		for _, h := range f.file.Hosts {
			f.must(f.handRecord(f.ctx, h, forged))
		}
		f.must(f.Recover(f.ctx, f.planRecovery(1)))
		f.expectCount(3)
		f.awaitHealth()
	})
}

// Host 5 has asked in vain for the directory, whose hosts are all gone, when it gets the order to recover its group.
func TestAGroupIsRecoveredRightAfterItsDirectoryWasMadeAnewElsewhere(t *testing.T) {
	t.Parallel()
	testenv.Run(t, func(t *testing.T) {
		f := newFleet(t, 5, 1, 3)
		f.file.Placement.Groups, f.file.Placement.Directory = [][]afloat.HostID{{1, 2, 5}}, []afloat.HostID{1, 2, 3}
		f.up("v1").countTo(1, 5)
		f.awaitHealth()
		f.stop(1, 2, 3)
		plan := f.planRecovery(1, 1, 2)
		f.must(f.Recover(f.ctx, f.planRecovery(DirectoryGroup, 1, 2, 3)))
		f.must(f.Recover(f.ctx, plan))
		f.expectCount(1)
	})
}

func TestAGroupIsRecoveredWhicheverEpochAFalseRecordNames(t *testing.T) {
	for _, group := range []afloat.GroupID{1, DirectoryGroup} {
		for _, epochs := range [][]uint32{{math.MaxUint32}, {0xf7ff_ffff, math.MaxUint32 - 1}} {
			t.Run(fmt.Sprintf("%d %x", group, epochs), func(t *testing.T) {
				t.Parallel()
				testenv.Run(t, func(t *testing.T) {
					f := startFleet(t, 3, 1, 3, "v1")
					f.countTo(3)
					st, err := f.agent(1).Host().Group(group).Status(f.ctx)
					f.must(err)
					for _, epoch := range epochs {
						lie := []afloat.Incarnation{st.Incarnation.Recovered(epoch)}
						forged := f.agent(3).Directory().withRecord(afloat.Recoveries{group: lie, reservations: lie})
						for _, h := range f.file.Hosts {
							f.must(f.handRecord(f.ctx, h, forged))
						}
						f.must(f.Recover(f.ctx, f.planRecovery(group)))
						f.expectCount(3)
						f.awaitHealth()
					}
				})
			})
		}
	}
}

// Host 2's backup was taken while a first recovery was refilling it, and the survivor's after a second.
func TestARestoreRefillsAHostWhoseBackupIsOfALearnerOfTheDirectory(t *testing.T) {
	first := afloat.Incarnation(7).Recovered(1)
	for group, want := range map[afloat.GroupID]bool{DirectoryGroup: true, 1: false} {
		backup := &afloat.GroupStatus{
			Group: group, Incarnation: first, Standing: standingStale,
			Members: []afloat.MemberStatus{{Host: 1, Role: "voter"}, {Host: 2, Role: "learner"}},
		}
		if got := awaitsRefill(2, backup, first.Recovered(2)); got != want {
			t.Errorf("the learner of %s is refilled: %v", groupName(group), got)
		}
	}
}

package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/afloat-raft/afloat"
)

// Once [Client.Init] has put the first directory in the directory's log, the hosts found
// the application's groups by themselves, each with the founders that the directory names.
//
// A group that has had a leader is marked as founded in the directory, and is never
// created again: if all its disks are lost, it stays down rather than come back empty.
// Two rules close the gap between the founding and that mark. A host asks the directory's
// quorum, and not its own copy, whether a group is still to be founded. And no host routes
// clients until every group is marked, so a group that is lost in the gap held no write.

// keepFounding tells the directory what it lacks of this host, until nothing is left.
func (a *Agent) keepFounding() {
	begun, said := false, ""
	for start := time.Now(); ; {
		e := a.edition.Load()
		dir := e.dir
		said = a.sayWhyWaiting(said)
		cmd, settled := a.nextFoundingStep(dir)
		if settled {
			return
		}
		ctx, cancel := context.WithTimeout(a.ctx, callTimeout)
		if dir.Version > 0 && !dir.founded() && !begun {
			begun = a.beginFounding(ctx)
		}
		if cmd.Op != "" {
			if _, err := a.client.submit(ctx, cmd); isFinal(err) {
				a.stop(err)
			}
		}
		cancel()
		select {
		case <-e.outdated:
			start = time.Now()
		case <-time.After(2 * pollGap(start)):
		case <-a.ctx.Done():
			return
		}
	}
}

// beginFounding starts to found those of this host's groups that the directory's quorum calls new, and reports whether it got an answer.
// Every founder does so at each start, since one that has restarted or lost its disk takes no further part unless it is told to.
func (a *Agent) beginFounding(ctx context.Context) bool {
	if _, err := a.head(ctx); err != nil {
		return false
	}
	dir := a.newest()
	a.meetPeers(dir)
	for _, p := range dir.Groups {
		if !p.Founded && p.Has(a.self.ID) {
			a.loops.Go(func() {
				if err := a.create(a.ctx, p, dir.Kind); err != nil && a.ctx.Err() == nil && !errors.Is(err, afloat.ErrStopped) {
					a.log.Error("a group could not be founded", "group", p.Group, "kind", dir.Kind, "err", err)
				}
			})
		}
	}
	return true
}

// create founds a group, unless that has been done. A host that held the group on a disk which is now missing cannot
// tell whether it has. If the other founders have no leader either, the group waits for the operator, who is told why.
func (a *Agent) create(ctx context.Context, p Placement, kind string) error {
	_, err := a.host.Create(ctx, p.Group, kind, p.Hosts...)
	for start := time.Now(); errors.Is(err, afloat.ErrBusy) && sleep(ctx, pollGap(start)) == nil; { // an empty replica is being deleted
		_, err = a.host.Create(ctx, p.Group, kind, p.Hosts...)
	}
	if errors.Is(err, afloat.ErrExists) {
		return nil
	}
	return err
}

// diskMissing returns what shows that the host was started without its volume, or nil.
func (a *Agent) diskMissing() error {
	if why := a.blocksFounding.Load(); why != nil && !a.edition.Load().dir.founded() {
		return *why
	}
	return nil
}

// nextFoundingStep returns an empty command while it has to wait.
func (a *Agent) nextFoundingStep(dir *Directory) (cmd command, settled bool) {
	if dir.Version == 0 {
		return command{}, false
	}
	if _, ok := dir.Host(a.self.ID); !ok {
		return command{Op: opEnrol, Host: a.self}, false
	}
	var led []afloat.GroupID
	for _, p := range dir.Groups {
		if !p.Founded && p.Has(a.self.ID) && a.host.Group(p.Group).Leader() == a.self.ID {
			led = append(led, p.Group)
		}
	}
	if len(led) == 0 {
		return command{}, dir.founded()
	}
	return command{Op: opFounded, Groups: led}, false
}

// Why a host has no directory to route clients by, besides [afloat.ErrDiskMissing].
var (
	errNoCluster = errors.New("this host's store is empty, and it has found no cluster to join. " +
		"If the cluster is new, run `afloat init` once all its hosts are up. If it is not, check that this host's volume is mounted")
	errNoDirectory = errors.New("this host has not heard from the directory yet; if `afloat init` was cut short, run it again. " +
		"Otherwise check that the directory's hosts are up, with their volumes")
	errFounding = errors.New("the cluster's groups are still being founded, which takes every host")
)

// Waiting says why [Agent.Directory] is nil, and returns nil once it is not. A host that
// is started on an empty folder founds nothing: it waits for its cluster, or for [Client.Init].
func (a *Agent) Waiting() error {
	switch dir, missing := a.edition.Load().dir, a.diskMissing(); {
	case dir.founded():
		return nil
	case missing != nil:
		return missing
	case dir.Version > 0:
		return errFounding
	case a.host.ClusterID() != 0:
		return errNoDirectory
	}
	return errNoCluster
}

// sayWhyWaiting logs the reason for which the host waits, unless it has just said that.
func (a *Agent) sayWhyWaiting(said string) string {
	switch err := a.Waiting(); {
	case err == nil || err.Error() == said:
		return said
	default:
		a.log.Info("waiting", "why", err)
		return err.Error()
	}
}

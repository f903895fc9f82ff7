package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/afloat-raft/afloat"
)

// A fleet is founded in three steps. The hosts that the cluster file's draft
// names found the directory group. It adopts the draft. Only then are the other
// groups founded, by the directory and not by a file, so their founders agree.
//
// A group that has had a leader is marked as founded, and is never created
// again: if all its disks are lost, it stays down rather than come back empty.

// found creates this host's replicas of the groups that may not exist yet.
func (a *Agent) found(dir *Directory) {
	groups, kind := dir.Groups, dir.Kind
	if dir.Version == 0 {
		groups, kind = []Placement{dir.Own}, directoryKind
	}
	for _, p := range groups {
		if p.Founded || (dir.Version > 0 && !p.Has(a.self.ID)) {
			continue
		}
		if _, begun := a.creating.LoadOrStore(p.Group, true); !begun {
			go a.create(p, kind, dir.Version == 0)
		}
	}
}

// create founds one group, and for the directory's group the cluster too.
func (a *Agent) create(p Placement, kind string, first bool) {
	_ = retry(a.ctx, forever, func() error {
		if first && a.host.ClusterID() == 0 {
			_ = a.host.Init(a.ctx) // only the host with the lowest id succeeds
		}
		if !p.Has(a.self.ID) {
			return nil
		}
		_, err := a.host.Create(a.ctx, p.Group, kind, p.Hosts...)
		if errors.Is(err, afloat.ErrNoCluster) {
			return err
		}
		if err != nil && a.ctx.Err() == nil && !errors.Is(err, afloat.ErrStopped) && !errors.Is(err, afloat.ErrExists) {
			a.log.Error("a group could not be founded", "group", p.Group, "kind", kind, "err", err)
		}
		return nil
	})
}

// keepFounding tells the directory what it lacks of this host, until nothing is left.
func (a *Agent) keepFounding() {
	for start := time.Now(); ; {
		e := a.edition.Load()
		cmd, settled := a.nextFoundingStep(e.dir)
		if settled {
			return
		}
		if cmd.Op != "" {
			if err := a.tell(cmd); isFinal(err) {
				a.stop(err)
			}
		}
		if sleep(a.ctx, 2*pollGap(start)) != nil {
			return
		}
	}
}

func (a *Agent) tell(cmd command) error {
	ctx, cancel := context.WithTimeout(a.ctx, callTimeout)
	defer cancel()
	if cmd.Op == opAdopt {
		_, err := a.propose(ctx, cmd)
		return err
	}
	_, err := a.client.submit(ctx, cmd)
	return err
}

// nextFoundingStep returns an empty command while it has to wait.
func (a *Agent) nextFoundingStep(dir *Directory) (cmd command, settled bool) {
	if dir.Version == 0 {
		if len(dir.Hosts) == 0 || a.host.Group(DirectoryGroup).Leader() != a.self.ID {
			return command{}, false
		}
		first := dir.next()
		first.Own.Founded = true
		return command{Op: opAdopt, Directory: first}, false
	}
	if _, ok := dir.Host(a.self.ID); !ok {
		return command{Op: opEnrol, Host: a.self}, false
	}
	var led []afloat.GroupID
	settled = true
	for _, p := range dir.Groups {
		if !p.Founded && p.Has(a.self.ID) {
			settled = false
			if a.host.Group(p.Group).Leader() == a.self.ID {
				led = append(led, p.Group)
			}
		}
	}
	if len(led) == 0 {
		return command{}, settled
	}
	return command{Op: opFounded, Groups: led}, false
}

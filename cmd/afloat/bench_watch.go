package main

import (
	"cmp"
	"context"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/internal/cli/load"
)

// fleetWatch tells a load generator what is being done to the fleet.
type fleetWatch struct {
	client *fleet.Client
	// A host's count of elections restarts with the host, so the last count of each and the total are kept here.
	counted   map[afloat.HostID]electionCount
	elections uint64
}

type electionCount struct{ boot, count uint64 }

func newFleetWatch(client *fleet.Client) *fleetWatch {
	return &fleetWatch{client: client, counted: map[afloat.HostID]electionCount{}}
}

func (w *fleetWatch) look(ctx context.Context) (load.Situation, error) {
	status, err := w.client.Status(ctx)
	if err != nil {
		return load.Situation{}, err
	}
	return w.interpret(status), nil
}

func (w *fleetWatch) interpret(status fleet.Status) load.Situation {
	var s load.Situation
	driven := status.Rollout != nil && status.Rollout.Held
	if driven {
		s.Phase = status.Rollout.Action
	}
	for _, h := range status.Hosts {
		work := workOn(h)
		if work != "" || driven && h.Phase != "" {
			s.Phase, s.Hosts = cmp.Or(s.Phase, work), append(s.Hosts, h.ID)
		}
		if h.Up {
			w.count(h)
		}
	}
	s.Phase, s.Elections = cmp.Or(s.Phase, restName(status)), w.elections
	return s
}

// workOn names what is being done to a host, by a controller or by hand, or returns "".
func workOn(h fleet.HostStatus) string {
	switch {
	case !h.Up:
		return "host down"
	case h.Replicas.Draining:
		return "drain"
	case h.Storage.Target != "":
		return "migrate"
	case h.Replicas.Stale > 0:
		return "catch up"
	}
	return ""
}

// restName names the phase of an idle fleet after its release and backend, so that the time before a rollout is
// reported separately from the time after it.
func restName(status fleet.Status) string {
	if len(status.Progress) != 1 {
		return load.Rest + " mixed"
	}
	at := status.Progress[0]
	return load.Rest + " " + at.Release + "/" + at.Backend
}

// count adds a host's new elections to the total. It leaves out leadership transfers, in which no group is left without
// a leader.
func (w *fleetWatch) count(h fleet.HostStatus) {
	now, last := electionCount{boot: h.Boot}, w.counted[h.ID]
	for cause, n := range h.Replicas.Elections {
		if cause != "handover" {
			now.count += n
		}
	}
	if last.boot != now.boot {
		last.count = 0
	}
	w.elections += now.count - min(last.count, now.count)
	w.counted[h.ID] = now
}

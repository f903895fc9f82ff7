package fleet

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// A backup holds states, but no log. For `afloat replay`, it can also record a sample of the commands that follow those
// states. A restore never reads the sample.

const (
	// MaxTraffic is the limit of [BackupOptions.Traffic].
	MaxTraffic = time.Minute
	// A sample covers the sampledGroups busiest groups, with up to sampleBytes from each.
	sampledGroups, sampleBytes = 64, 4 << 20
)

// trafficRequest asks a host for the entries that its replica applies within some time.
type trafficRequest struct {
	Group afloat.GroupID `json:"group"`
	For   time.Duration  `json:"for_ns"`
}

type trafficReply struct {
	// Level is the group's feature level at the end of the sample.
	Level   afloat.Level    `json:"level"`
	Entries []archive.Entry `json:"entries"`
}

func (a *Agent) serveTraffic(r *http.Request) (any, error) {
	var req trafficRequest
	if err := readBody(r, maxOrderBytes, &req); err != nil {
		return nil, err
	}
	group := a.host.Group(req.Group)
	tail, err := group.Tail(r.Context(), sampleBytes)
	if err != nil {
		return nil, err
	}
	defer tail.Close()
	err = sleep(r.Context(), min(req.For, MaxTraffic))
	last, _ := tail.Last()
	reply := trafficReply{Level: group.Level()}
	for _, e := range tail.Take(last) {
		reply.Entries = append(reply.Entries, archive.Entry(e))
	}
	return reply, err
}

// sampleTraffic records the commands of the busiest groups for the duration span, and adds them to draft. It skips a
// group that is idle, or whose leader's host fails meanwhile.
func (b *backupRun) sampleTraffic(ctx context.Context, draft *archive.Draft, span time.Duration) ([]afloat.GroupBackup, error) {
	var leads []*Replica
	for group := range b.saved {
		if lead := b.survey.leads[group]; lead != nil {
			leads = append(leads, lead)
		}
	}
	rates := b.survey.groupRates()
	slices.SortFunc(leads, func(a, b *Replica) int {
		return cmp.Compare(rates[b.Group].WritesPerSecond, rates[a.Group].WritesPerSecond)
	})
	leads = leads[:min(len(leads), sampledGroups)]
	samples, errs := make([]afloat.GroupBackup, len(leads)), make([]error, len(leads))
	fanOut(len(leads), func(i int) {
		var reply trafficReply
		h, err := b.find(ctx, leads[i].Leader)
		if err == nil {
			err = b.call(ctx, h, span+orderTimeout, "/v1/backup/traffic", trafficRequest{leads[i].Group, span}, &reply)
		}
		if err == nil && len(reply.Entries) > 0 {
			samples[i], errs[i] = draft.WriteTraffic(leads[i].Group, reply.Level, reply.Entries)
		}
	})
	samples = slices.DeleteFunc(samples, func(s afloat.GroupBackup) bool { return s.Group == 0 })
	slices.SortFunc(samples, func(a, b afloat.GroupBackup) int { return cmp.Compare(a.Group, b.Group) })
	return samples, cmp.Or(ctx.Err(), cmp.Or(errs...))
}

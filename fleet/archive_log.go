package fleet

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
)

// This file copies to the archive the log entries between one restore point (cut) and the next.

// logCopy tracks the copy of one group's log between two restore points of the archive.
type logCopy struct {
	// logRange is what is still to be copied.
	logRange
	end *afloat.LogEnd
	// sources are the hosts that have not been asked yet. failure is the error of the last host that was asked.
	sources []afloat.HostID
	failure error
	// mayHave means that some host failed for a reason other than a gap in its log, and so may still have the entries.
	// broken means that the group's archived log starts over at this restore point.
	mayHave, broken, done bool
	// wentBack means that the group has lost entries which it had committed at the previous cut: see archive_went_back.go.
	wentBack bool
}

// newLogCopy plans the copy of a group's log up to end. before is the group's record in the previous cut, or nil if the
// group is new.
func (at *instant) newLogCopy(end *afloat.LogEnd, before *timeline.Group) *logCopy {
	l := &logCopy{logRange: logRange{Group: end.Group, Incarnation: end.Incarnation, Last: end.Last}, end: end}
	if before == nil || before.Incarnation != end.Incarnation || before.Index >= end.Last.Index && before.Position() != end.Last {
		l.wentBack = before != nil && before.Incarnation == end.Incarnation
		l.beginAnew(at)
		return l
	}
	l.After, l.sources = before.Position(), at.sources(end, before.Index)
	l.done = l.After == l.Last
	return l
}

// beginAnew gives up on the entries before this restore point, and only asks for confirmation that its last entry is
// committed.
func (l *logCopy) beginAnew(at *instant) {
	l.broken, l.done, l.After, l.sources = true, false, l.Last, at.sources(l.end, l.Last.Index)
}

// copyLogs copies every group's log into pack. In each round it sends one request to each host, for all groups of which
// it is the best remaining source.
func (a *archiver) copyLogs(ctx context.Context, at *instant, copies []*logCopy, pack *timeline.Pack) error {
	for {
		asked := map[afloat.HostID]map[afloat.GroupID]*logCopy{}
		for _, l := range copies {
			if l.done {
				continue
			}
			if len(l.sources) == 0 && !l.broken && !l.mayHave {
				l.beginAnew(at)
			}
			if len(l.sources) == 0 {
				return errors.Join(fmt.Errorf("no replica that serves and is not on probation has given the log of group %d", l.Group), l.failure)
			}
			if asked[l.sources[0]] == nil {
				asked[l.sources[0]] = map[afloat.GroupID]*logCopy{}
			}
			asked[l.sources[0]][l.Group], l.sources = l, l.sources[1:]
		}
		if len(asked) == 0 {
			return nil
		}
		hosts := sortedKeys(asked)
		fanOut(len(hosts), func(i int) {
			waiting := asked[hosts[i]]
			err := a.copyFrom(ctx, hosts[i], waiting, pack)
			for _, l := range waiting {
				l.failure, l.mayHave = err, true
			}
		})
		if err := errors.Join(pack.Err(), ctx.Err()); err != nil {
			return err
		}
	}
}

// copyFrom requests the logs in waiting from one host. It removes each group from waiting once the host has sent its
// whole range or returned an error for it.
func (a *archiver) copyFrom(ctx context.Context, id afloat.HostID, waiting map[afloat.GroupID]*logCopy, pack *timeline.Pack) error {
	h, err := a.find(ctx, id)
	if err != nil {
		return err
	}
	// Reading all groups at once would delay the host's writes, so the reads are spread over up to a fifth of the time
	// between cuts.
	req := archiveRequest{Gap: min(a.Every/5/time.Duration(len(waiting)), time.Millisecond)}
	for _, l := range waiting {
		req.Logs = append(req.Logs, l.logRange)
	}
	const silence = commitWait + answerWait
	reading, flow := watchFlow(ctx, silence)
	defer flow.stop()
	resp, err := a.open(reading, h, "/v1/archive/log", req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	for decoder := gob.NewDecoder(io.TeeReader(resp.Body, flow)); ; {
		var page logPage
		if err := decoder.Decode(&page); err != nil {
			return h.wrap(fmt.Errorf("its reply has ended early: %w", err))
		}
		l := waiting[page.Group]
		switch {
		case l == nil:
			return h.wrap(fmt.Errorf("it has sent more of group %d than was asked for", page.Group))
		case page.Error != "":
			l.failure, l.mayHave = h.wrap(errors.New(page.Error)), l.mayHave || !page.Gap
			l.wentBack = l.wentBack || page.Differs
			delete(waiting, l.Group)
			continue
		case len(page.Entries) > 0:
			flow.timer.Reset(time.Hour) // Waiting for the archive's store does not count as the host's silence.
			if err := pack.AddEntries(ctx, l.Group, page.Entries); err != nil {
				return err
			}
			flow.timer.Reset(silence)
		}
		if l.After, l.done = page.Last, page.Last == l.Last; l.done {
			delete(waiting, l.Group)
		}
	}
}

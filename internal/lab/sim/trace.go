package sim

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/raft"
	"github.com/afloat-raft/afloat/internal/replica"
)

// Tracing never draws a random number, so a traced run is the same run.

func (w *world) tracef(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%10.6f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// name returns the host's name in the trace. A second machine under the same id gets a prime.
func (h *host) name() string {
	if h.original != nil {
		return fmt.Sprintf("host %d'", h.id)
	}
	return fmt.Sprint("host ", h.id)
}

func (h *host) tracef(format string, args ...any) {
	if h.world.Trace != nil {
		h.world.tracef("%s %s", h.name(), fmt.Sprintf(format, args...))
	}
}

// note counts a situation, and traces it.
func (h *host) note(situation, format string, args ...any) {
	h.world.reach(situation)
	if h.world.Trace != nil {
		h.world.tracef("%s: %s", h.name(), strings.TrimSpace(strings.ToUpper(situation)+" "+fmt.Sprintf(format, args...)))
	}
}

func (w *world) tracePlan() {
	if w.Trace == nil {
		return
	}
	names := func(actions []action) string {
		set := map[string]bool{}
		for _, a := range actions {
			set[a.name] = true
		}
		return strings.Join(slices.Sorted(maps.Keys(set)), ", ")
	}
	w.tracef("%d hosts, %d groups of %d voters; a storm of %v; %d bytes of log kept; TrustDisk %v",
		w.hostCount, w.groupCount, w.voters, w.stormTime, w.keepLogBytes, w.trustDisk)
	w.tracef("latency %v, sync %v; rates of loss %v, repeats %v, delay %v, lag %v, ambush %v",
		w.latency, w.syncTime, w.lossRate, w.repeatRate, w.lateRate, w.lagRate, w.ambushRate)
	w.tracef("election timeout %v, request timeout %v; store steps of %d bytes; limits %+v", w.electionTimeout, w.requestTimeout, w.storeStepBytes, w.limits)
	w.tracef("faults, every %v for up to %v: %s", w.faultGap, w.longestOutage, names(w.faults))
	w.tracef("chores, every %v: %s", w.choreGap, names(w.chores))
}

func (w *world) traceReplicas() {
	for _, h := range w.hosts {
		h.tracef("is on release %q; %+v; %+v", h.release.Name, h.loss, h.absence)
		if h.running != nil {
			for _, st := range h.running.shard.Statuses() {
				h.tracef("has %+v", st)
			}
		}
	}
}

func describeEntry(e *backend.Entry) string {
	names := [...]string{"command", "noop", "members", "rejoin", "propose", "activate", "dissolve", "compressed", "accept"}
	text := fmt.Sprintf("%d/%d %s", e.Index, e.Term, names[e.Kind])
	switch e.Kind {
	case backend.EntryMembers:
		members, _ := backend.DecodeMembership(e.Data)
		return fmt.Sprint(text, " ", members)
	case backend.EntryRejoin:
		data := field.NewReader(e.Data)
		return fmt.Sprintf("%s of host %d, boot %04x, keeps its seat: %v", text, data.Uint(), uint16(data.Uint()), data.Bool())
	case backend.EntryAccept:
		return fmt.Sprintf("%s of host %d, taken back: %v", text, subject(e), takesAcceptanceBack(e))
	case backend.EntryPropose, backend.EntryActivate:
		level, _ := backend.DecodeLevel(e.Data)
		return fmt.Sprint(text, " ", level)
	default:
		return text
	}
}

func describeMessage(m *raft.Message) string {
	text := fmt.Sprintf("%v to %d: group %d term %d boot %04x", m.Type, m.To, m.Group, m.Term, uint16(m.Boot))
	for i, value := range []uint64{m.Index, m.LogTerm, m.Commit, uint64(uint16(m.Token))} {
		if value != 0 {
			text += fmt.Sprintf(" %s %d", [...]string{"index", "logterm", "commit", "token"}[i], value)
		}
	}
	if m.Supports != (backend.Level{}) {
		text += fmt.Sprintf(" %v %v %v pinned %v", m.Standing, m.Ticket, m.Fitness, m.Pinned)
	}
	if m.Reject {
		text += " REJECT"
	}
	for i := range m.Entries {
		text += " [" + describeEntry(&m.Entries[i]) + "]"
	}
	return text
}

func describeReplica(r *backend.Replica) string {
	if r.Removed != 0 {
		return fmt.Sprintf("group %d: removed at %d", r.Group, r.Removed)
	}
	return fmt.Sprintf("group %d: incarnation %v, %v, ticket %v, term %d, vote %d, since %d, log after %v to %d, terms %v, snapshot %d",
		r.Group, r.Incarnation, r.Standing, r.Ticket, r.Term, r.Vote, r.Since, r.Base, r.Last, r.Terms, r.Snapshot.Index)
}

func describeAll(rs replicas) string {
	var all []string
	for _, id := range slices.Sorted(maps.Keys(rs)) {
		r := rs[id]
		all = append(all, describeReplica(&r))
	}
	return strings.Join(all, "; ")
}

// logHandler traces a host's log. It also fails the run if the log reports a stopped replica, or damage, that no
// injected fault explains.
type logHandler struct{ host *host }

func (l logHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }
func (l logHandler) WithAttrs([]slog.Attr) slog.Handler               { return l }
func (l logHandler) WithGroup(string) slog.Handler                    { return l }

// excusesStop reports whether a replica has stopped for a cause that the run brought about.
func (p *process) excusesStop(attrs []slog.Attr, cause error) bool {
	w := p.world
	id, _ := attrs[0].Value.Any().(backend.GroupID)
	st, _ := p.shard.Status(id)
	switch {
	case errors.Is(cause, errMachine):
		w.reach("failed state machine stops its replica") // it must mend itself, without a restart
	case w.group(id).incarnation.Replaces(st.Incarnation), w.history(id, st.Incarnation).isAbandoned(): // it is to be set aside
	case errors.Is(cause, replica.ErrRemovalInDoubt): // checkErase judges that
	case p.opened[id] != nil && (p.opened[id].foreign || p.opened[id].tentative): // its files are
	default:
		return false
	}
	return true
}

func (l logHandler) Handle(_ context.Context, record slog.Record) error {
	h := l.host
	var attrs []slog.Attr
	var cause error
	record.Attrs(func(a slog.Attr) bool {
		if err, ok := a.Value.Any().(error); ok {
			cause = err
		}
		if a.Key != "stack" { // it has addresses, which differ from run to run
			attrs = append(attrs, a)
		}
		return true
	})
	h.tracef("logs: %s %v", record.Message, attrs)
	if strings.HasPrefix(record.Message, "the mirror may lack saved writes") {
		h.keptAnew, h.shownOld = true, h.foundOldAs != 0 // the next start finishes what becomeStale began
	}
	if strings.HasPrefix(record.Message, "the mirror has failed") || record.Message == "the mirror did not close cleanly" {
		h.mirrorHadNoRoom = h.mirrorHadNoRoom || errors.Is(cause, syscall.ENOSPC)
	}
	if record.Message == "the replica has stopped" && h.running.excusesStop(attrs, cause) {
		return nil
	}
	if record.Message == "the replica has stopped" {
		h.world.fail("a replica on host %d stopped: %v", h.id, attrs)
	}
	if strings.HasPrefix(record.Message, "damage found") {
		failed, _ := errors.AsType[*fs.PathError](cause)
		twice := errors.Is(cause, syscall.EIO) && failed != nil && h.errorsGiven[filepath.Base(failed.Path)] >= 2
		if !(h.flipped || twice || h.entryFailedTwice(cause)) || !errors.Is(cause, backend.ErrDamaged) {
			h.world.fail("host %d finds damage on a sound disk: %v", h.id, attrs)
		}
		h.world.reach("damage found")
		if h.flipped && errors.Is(cause, syscall.EIO) {
			h.world.reach("bad sector found")
		}
	}
	return nil
}

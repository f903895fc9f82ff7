package legacy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// In the first format, the commands of the fleet's directory have other names and rules. So the directory's snapshot
// and log are replayed here, by those old rules. The imported log has no-ops in place of the commands, and ends with
// one command that installs the resulting state.
//
// The forced recovery that must follow an import applies the whole log of the longest copy, so it arrives at the same
// directory.

const directoryKind = "afloat.directory"

// directoryReplay is the directory's state machine in the first format.
type directoryReplay struct {
	group               backend.GroupID
	snapshotIndex, last uint64
	snapshot            []byte

	Directory directory `json:"directory"`
	Claim     claim     `json:"claim"`
}

// directory has the fields of the first format, which the current format reads the same way. Only commit.LeftBackends
// is new.
type directory struct {
	Version uint64           `json:"version"`
	Cluster string           `json:"cluster"`
	Kind    string           `json:"kind"`
	Hosts   []host           `json:"hosts"`
	Retired []backend.HostID `json:"retired,omitempty"`
	Own     placement        `json:"own"`
	Groups  []placement      `json:"groups"`
	Commit  *commit          `json:"commit,omitempty"`
}

type host struct {
	ID     backend.HostID `json:"id"`
	Zone   string         `json:"zone"`
	Raft   string         `json:"raft,omitempty"`
	Client string         `json:"client,omitempty"`
	Admin  string         `json:"admin"`
}

type placement struct {
	Group   backend.GroupID  `json:"group"`
	Hosts   []backend.HostID `json:"hosts"`
	Founded bool             `json:"founded,omitempty"`
}

type goal struct {
	Release string `json:"release"`
	Backend string `json:"backend"`
}

type commit struct {
	Goal         goal                     `json:"goal"`
	Levels       map[string]backend.Level `json:"levels"`
	Left         []goal                   `json:"left,omitempty"`
	LeftBackends []string                 `json:"left_backends,omitempty"`
}

// claim is the fencing lock, which decides whether a controller's (driver's) command takes effect.
type claim struct {
	Epoch  uint64 `json:"epoch"`
	Driver string `json:"driver"`
	Held   bool   `json:"held"`
	Beat   uint64 `json:"beat"`
}

type command struct {
	Op          string              `json:"op"`
	Incarnation backend.Incarnation `json:"incarnation,string,omitzero"`
	Epoch       uint64              `json:"epoch,omitzero"`
	Directory   *directory          `json:"directory,omitzero"`
	Host        host                `json:"host,omitzero"`
	Groups      []backend.GroupID   `json:"groups,omitzero"`
	Placements  []placement         `json:"placements,omitzero"`
	Claim       claim               `json:"claim,omitzero"`
	Commit      *commit             `json:"commit,omitzero"`
}

// convert replays the commands in an update of the directory's group, and replaces them with no-ops. The updates must
// come in order.
func (d *directoryReplay) convert(u *backend.Update) error {
	if u.State != nil && u.State.Snapshot.Blob != 0 {
		r := field.NewReader(d.snapshot)
		r.Bytes() // the session table, which the directory's commands never used
		if err := json.Unmarshal(r.Rest(), d); err != nil {
			return fmt.Errorf("%w: the directory's snapshot: %w", backend.ErrDamaged, err)
		}
		header := &u.State.Snapshot
		header.Blob, header.Size, header.Sum = 0, 0, [32]byte{}
	}
	var end backend.Position
	if u.State != nil {
		end = u.State.Base
	}
	for i := range u.Entries {
		e := &u.Entries[i]
		if end = (backend.Position{Index: e.Index, Term: e.Term}); e.Kind != backend.EntryCommand {
			continue
		}
		var cmd command
		if e.Index > d.snapshotIndex && len(e.Data) > 0 && json.Unmarshal(e.Data[1:], &cmd) == nil {
			d.apply(cmd)
		}
		e.Kind, e.Data = backend.EntryNoop, nil
	}
	if end.Index != d.last || d.Directory.Version == 0 {
		return nil
	}
	if u.State != nil && len(u.State.Terms) == 0 {
		u.State.Terms = []backend.Position{{Index: end.Index + 1, Term: end.Term}}
	}
	data, err := json.Marshal(command{Op: "found", Incarnation: firstIncarnation, Directory: d.Directory.converted()})
	const noRequestID = 0
	u.Entries = append(u.Entries, backend.Entry{Index: end.Index + 1, Term: end.Term, Level: backend.FirstLevel, Data: append([]byte{noRequestID}, data...)})
	return err
}

func (d directory) converted() *directory {
	if c := d.Commit; c != nil {
		d.Commit = &commit{Goal: c.Goal, Levels: c.Levels}
		for _, left := range c.Left {
			if left.Backend != c.Goal.Backend && !slices.Contains(d.Commit.LeftBackends, left.Backend) {
				d.Commit.LeftBackends = append(d.Commit.LeftBackends, left.Backend)
			}
		}
	}
	return &d
}

func (d *directoryReplay) apply(cmd command) {
	next := d.Directory
	next.Version++
	next.Hosts, next.Groups = slices.Clone(next.Hosts), slices.Clone(next.Groups)
	holds := cmd.Epoch == d.Claim.Epoch && d.Claim.Held
	var changed bool
	switch {
	case cmd.Op == "adopt" && cmd.Directory != nil:
		next, changed = *cmd.Directory, cmd.Directory.Version > d.Directory.Version
	case d.Directory.Version == 0:
	case cmd.Op == "take" && cmd.Epoch == d.Claim.Epoch && cmd.Claim.Beat == d.Claim.Beat:
		d.Claim = cmd.Claim
		d.Claim.Epoch = cmd.Epoch + 1
	case cmd.Op == "beat" && holds && cmd.Claim.Beat > d.Claim.Beat:
		d.Claim.Held, d.Claim.Beat = cmd.Claim.Held, cmd.Claim.Beat
	case cmd.Op == "enrol":
		changed = next.enrol(cmd.Host)
	case cmd.Op == "founded", cmd.Op == "prefer":
		changed = next.edit(cmd)
	case cmd.Op == "place" && holds:
		changed = next.place(cmd.Placements)
	case cmd.Op == "retire" && holds:
		changed = !slices.Contains(next.Retired, cmd.Host.ID)
		next.Hosts = slices.DeleteFunc(next.Hosts, func(h host) bool { return h.ID == cmd.Host.ID })
		next.Retired = append(slices.Clip(next.Retired), cmd.Host.ID)
	case cmd.Op == "commit" && holds && cmd.Commit != nil:
		changed = next.commit(cmd.Commit)
	}
	if changed && next.isValid() {
		d.Directory = next
	}
}

func (d *directory) has(id backend.HostID) bool {
	return slices.ContainsFunc(d.Hosts, func(h host) bool { return h.ID == id })
}

// slot returns a group's placement, or nil.
func (d *directory) slot(group backend.GroupID) *placement {
	if group == d.Own.Group {
		return &d.Own
	} else if group >= 1 && group <= backend.GroupID(len(d.Groups)) {
		return &d.Groups[group-1]
	}
	return nil
}

// isValid reports whether every group is placed on distinct hosts of the fleet.
func (d *directory) isValid() bool {
	return !slices.ContainsFunc(append(slices.Clip(d.Groups), d.Own), func(p placement) bool {
		distinct := slices.Compact(slices.Sorted(slices.Values(p.Hosts)))
		return len(p.Hosts) == 0 || len(distinct) != len(p.Hosts) || slices.ContainsFunc(p.Hosts, func(id backend.HostID) bool { return !d.has(id) })
	})
}

// enrol, edit, place and commit report whether the command took effect. If not, the caller discards the directory.
func (d *directory) enrol(h host) bool {
	if slices.Contains(d.Retired, h.ID) || d.has(h.ID) || h.ID == 0 || h.Raft == "" || h.Admin == "" {
		return false
	}
	d.Hosts = append(d.Hosts, h)
	slices.SortFunc(d.Hosts, func(a, b host) int { return cmp.Compare(a.ID, b.ID) })
	return true
}

func (d *directory) edit(cmd command) (changed bool) {
	for _, group := range cmd.Groups {
		switch p := d.slot(group); {
		case p == nil:
			return false
		case cmd.Op == "founded":
			changed, p.Founded = changed || !p.Founded, true
		case !p.Founded || !slices.Contains(p.Hosts, cmd.Host.ID):
			return false
		case p.Hosts[0] != cmd.Host.ID:
			others := slices.DeleteFunc(slices.Clone(p.Hosts), func(id backend.HostID) bool { return id == cmd.Host.ID })
			changed, p.Hosts = true, append([]backend.HostID{cmd.Host.ID}, others...)
		}
	}
	return changed
}

func (d *directory) place(placements []placement) bool {
	for _, p := range placements {
		slot := d.slot(p.Group)
		if p.Founded = true; slot == nil {
			return false
		}
		*slot = p
	}
	return true
}

func (d *directory) commit(c *commit) bool {
	if last := d.Commit; last != nil {
		leftBehind := func(left goal) bool {
			return c.Goal.Release == left.Release && left.Release != last.Goal.Release || c.Goal.Backend == left.Backend && left.Backend != last.Goal.Backend
		}
		if last.Goal == c.Goal || slices.ContainsFunc(last.Left, leftBehind) {
			return false
		}
		c.Left = slices.Concat(last.Left, c.Left)
	}
	d.Commit = c
	return true
}

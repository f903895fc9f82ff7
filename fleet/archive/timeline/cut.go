package timeline

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

const format = 1

var (
	// ErrDamaged means that an object is missing or has changed. The error names it.
	ErrDamaged = errors.New("the archive is damaged")
	// ErrFenced means that a standby was promoted from the archive, so that the archive accepts no more restore points.
	ErrFenced = errors.New("a standby was promoted from this archive, so it takes no more cuts")
)

// Cut records where each group's log ended at one instant, and which objects of the archive lead up to that point. It
// is never encrypted, and holds none of the application's data.
type Cut struct {
	Format int `json:"format"`
	// Number is 1 for an archive's first cut (restore point). Previous is the Hash of the cut before.
	Number   uint64 `json:"number"`
	Previous string `json:"previous,omitempty"`
	// Time is the instant of this restore point, by the archiver's clock.
	Time time.Time `json:"time"`
	// ClockSetBack, unless it is 0, is the number of the last cut whose time is earlier than that of the one before it.
	ClockSetBack uint64 `json:"clock_set_back,omitempty"`
	// Oldest is the number of the first restore point that pruning has left usable.
	Oldest uint64 `json:"oldest"`
	// Fence means that this record is not a restore point. It closes the archive when a standby is promoted, so that
	// the old fleet can add no more.
	Fence bool `json:"fence,omitempty"`
	// StopsFleet means that the fence is also an order to stop the old fleet, which one of version 0.1.0 never was.
	StopsFleet bool `json:"stops_fleet,omitempty"`

	Cluster   string           `json:"cluster"`
	ClusterID afloat.ClusterID `json:"cluster_id"`
	// Backend is the storage engine on which a restore creates the stores, and Directory is the encoded fleet
	// directory, both as in a backup's manifest.
	Backend   string          `json:"backend,omitempty"`
	Directory json.RawMessage `json:"directory,omitempty"`
	// Programs has the release and build of each program that was serving, and had been verified if it was new. Only
	// those programs are known to compute the fleet's state correctly.
	Programs []string `json:"programs,omitempty"`
	// OnProbation has the other programs that were applying the log, but were not verified yet.
	OnProbation []string `json:"on_probation,omitempty"`
	// ServingSince has, for each of all those programs, the first of the cuts in a row at which it ran. ProgramsSince is
	// the last cut at which a program came or went. Version 0.1.0 wrote neither: see [Trace].
	ServingSince  map[string]uint64 `json:"serving_since,omitempty"`
	ProgramsSince uint64            `json:"programs_since,omitempty"`
	// Groups are in the order of their ids.
	Groups []Group `json:"groups,omitempty"`
	// Behind lists the groups that had no quorum, and so keep their positions from the previous restore point (cut). A
	// cut with such groups is not consistent. LastInStep is then the number of the last cut in which no group was
	// behind.
	Behind     []afloat.GroupID `json:"behind,omitempty"`
	LastInStep uint64           `json:"last_in_step,omitempty"`

	// Log has the objects with each group's entries since the previous restore point. Snapshots has the objects with
	// the snapshots that were finished since then. Keys are the public keys that both are encrypted to.
	Log       []Object `json:"log,omitempty"`
	Snapshots []Object `json:"snapshots,omitempty"`
	Keys      []string `json:"keys,omitempty"`
	// Renewal describes the last time that all groups were snapshotted.
	Renewal Renewal `json:"renewal,omitzero"`

	// Hash is the SHA-256 of this record as it is stored, in hexadecimal.
	Hash string `json:"-"`
	// acceptedBehind has the groups that [Cut.AcceptBehind] has taken out of Behind.
	acceptedBehind []afloat.GroupID
}

// AcceptBehind lets the cut be restored although some groups are behind the others. Those have lost their last entries,
// as in a forced recovery, and their state machines are told so: see [afloat.Point.Behind].
func (c *Cut) AcceptBehind() { c.acceptedBehind, c.Behind = c.Behind, nil }

// Group records where one group's log ended at a restore point (cut).
type Group struct {
	Group       afloat.GroupID     `json:"group"`
	Incarnation afloat.Incarnation `json:"incarnation,string"`
	// Index and Term name the group's last entry at this restore point.
	Index  uint64 `json:"index"`
	Term   uint64 `json:"term"`
	Voters int    `json:"voters"`
	// Began is the number of the restore point from which the archive has the group's log without a gap.
	Began uint64 `json:"began"`
	// Base is the number of the restore point (cut) that holds the group's last snapshot, or 0 if it has none since
	// Began. That snapshot includes every entry up to the cut numbered Since, and perhaps more.
	Base  uint64 `json:"base,omitempty"`
	Since uint64 `json:"since,omitempty"`
}

// Position returns the position of the group's last entry.
func (g *Group) Position() backend.Position { return backend.Position{Index: g.Index, Term: g.Term} }

// Renewal describes the last full set of snapshots. The archiver uses it to decide when to take new ones.
type Renewal struct {
	Time time.Time `json:"time"`
	Keys []string  `json:"keys,omitempty"`
	// Bytes is the size of the snapshots, and Backlog is about how much a restore must read in addition.
	Bytes   int64 `json:"bytes"`
	Backlog int64 `json:"backlog"`
}

// Object describes a data object as it is stored, so that it can be checked without a key.
type Object struct {
	// After is the number of the archive's last cut (restore point) when this object's data began to be collected.
	After  uint64 `json:"after"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

func (o Object) name() string { return fmt.Sprintf("%s/%012d-%.32s", dataFolder, o.After, o.SHA256) }

func cutName(number uint64) string { return fmt.Sprintf("%s/%012d", cutsFolder, number) }

// ownName matches the whole name of a cut, of a data object, and of a file that [Folder.Create] has left unfinished.
var ownName = regexp.MustCompile(`^(?:cuts/(\d{12})|data/(\d{12})(?:-[0-9a-f]{32}|(?:-[0-9a-f]{32})?\.unfinished-\d+))$`)

// numberIn returns the number in an object's name. ok is false for any name that an archiver does not write.
func numberIn(name string) (number uint64, ok bool) {
	match := ownName.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	number, err := strconv.ParseUint(match[1]+match[2], 10, 64)
	return number, err == nil
}

// Restorable reports whether the fleet can be restored to this point: it is consistent, every group has a snapshot, and
// some program may apply the log since. Snapshots are missing in the archive's first cuts, and just after a group was
// added or had a gap in its log. No program qualifies if a rollout has outrun the upload of new snapshots.
func (c *Cut) Restorable() bool { return len(c.Behind) == 0 && c.HasSnapshots() && c.hasRestorer() }

// HasSnapshots reports whether this is a cut in which every group has a snapshot.
func (c *Cut) HasSnapshots() bool {
	return !c.Fence && !slices.ContainsFunc(c.Groups, func(g Group) bool { return g.Base == 0 })
}

// Find returns a group, or nil.
func (c *Cut) Find(group afloat.GroupID) *Group {
	if i, found := slices.BinarySearchFunc(c.Groups, group, func(g Group, id afloat.GroupID) int { return cmp.Compare(g.Group, id) }); found {
		return &c.Groups[i]
	}
	return nil
}

// needsAfter returns the number of the oldest restore point (cut) that matters for restoring c or any later cut. Only
// the cuts after that number, and the objects begun after that cut, are needed.
func (c *Cut) needsAfter() uint64 {
	after := c.Number
	for i := range c.Groups {
		after = min(after, cmp.Or(c.Groups[i].Since, c.Groups[i].Began))
	}
	return after
}

// isLaterThan reports whether c was taken after other, a cut of the same cluster. Two of three signs must say so, since
// each can mislead: numbers begin again in a new location, a clock can be wrong, and logs go back with restored disks.
func (c *Cut) isLaterThan(other *Cut) bool {
	byNumber, byClock := c.Number > other.Number, c.Time.After(other.Time)
	if byNumber == byClock {
		return byNumber
	}
	return slices.ContainsFunc(c.Groups, func(g Group) bool {
		o := other.Find(g.Group)
		return o != nil && cmp.Or(cmp.Compare(g.Incarnation.Epoch(), o.Incarnation.Epoch()), cmp.Compare(g.Index, o.Index)) > 0
	})
}

func (c *Cut) String() string {
	return fmt.Sprintf("cut %d of %s", c.Number, c.Time.UTC().Format(time.RFC3339Nano))
}

func compress(data []byte) []byte {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)) // These options are valid.
	return e.EncodeAll(data, nil)
}

func decompress(data []byte) ([]byte, error) {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30), zstd.WithDecoderConcurrency(1)) // These options are valid.
	defer d.Close()
	return d.DecodeAll(data, nil)
}

func hashOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// ReadCut reads a cut (restore point). If the cut is missing, the error matches both [ErrDamaged] and [fs.ErrNotExist].
func ReadCut(ctx context.Context, store Store, number uint64) (*Cut, error) {
	data, err := readObject(ctx, store, cutName(number))
	if err != nil {
		return nil, err
	}
	c := &Cut{Hash: hashOf(data)}
	text, err := decompress(data)
	if err == nil {
		err = json.Unmarshal(text, c)
	}
	switch {
	case c.Format > format:
		return nil, fmt.Errorf("%s in %s has format %d, and this build reads only %d", cutName(number), store, c.Format, format)
	case err == nil && c.Number != number:
		err = fmt.Errorf("it holds cut %d", c.Number)
	}
	if err != nil {
		return nil, damage(store, cutName(number), err)
	}
	return c, nil
}

func readObject(ctx context.Context, store Store, name string) ([]byte, error) {
	data, err := store.Read(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damage(store, name, fs.ErrNotExist)
	}
	return data, err
}

func damage(store Store, name string, why error) error {
	return fmt.Errorf("%w: %s in %s: %w", ErrDamaged, name, store, why)
}

package afloat

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/replica"
)

// GroupBackup describes what [Group.Backup] has written. Keep it with those bytes, since [Host.RestoreGroup] needs both.
type GroupBackup struct {
	Group GroupID `json:"group"`
	Kind  string  `json:"kind"`
	Level Level   `json:"level"`
	// InMemoryUpTo, unless zero, says that the group could still roll back to a build that keeps this kind's state in
	// memory. It is the highest feature level of such a build.
	InMemoryUpTo Level `json:"in_memory_up_to,omitzero"`
	// Index and Term name the last entry that the replica had applied.
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
	// Bytes is the length of the backup, and SHA256 is its hash in hexadecimal.
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// Copy copies the bytes of a group's backup. It fails with [ErrInvalid] if they are not the ones that b describes.
func (b GroupBackup) Copy(w io.Writer, r io.Reader) error {
	size, sum, err := copySummed(w, r)
	if err == nil && (size != b.Bytes || sum != b.SHA256) {
		return fmt.Errorf("the backup of group %d is damaged: it has %d bytes with the SHA-256 %.12s, and should have %d with %.12s: %w",
			b.Group, size, sum, b.Bytes, b.SHA256, ErrInvalid)
	}
	return err
}

func copySummed(w io.Writer, r io.Reader) (size int64, sum string, err error) {
	hash := sha256.New()
	size, err = io.Copy(io.MultiWriter(hash, w), r)
	return size, hex.EncodeToString(hash.Sum(nil)), err
}

// Backup writes the group's state and its request ids, with every write that was acknowledged before the call. The
// group serves meanwhile. It needs a quorum, as a read does, and fails on a replica that is stale, has diverged or is
// on probation. The bytes come straight from [StateMachine.Snapshot], paced like the host's other bulk I/O. The
// replica cannot truncate its log until they are written, so do not let w stall.
//
// Pass 0 for cut to back up the current state. Any other value is passed to [Kind.SnapshotAtCut], which supplies the
// state. Such a backup has no request ids, and the restored group answers earlier ones with [ErrTooOld].
func (g *Group) Backup(ctx context.Context, w io.Writer, cut uint64) (GroupBackup, error) {
	saved, task := GroupBackup{Group: g.id}, &replica.Backup{Cut: cut}
	from, to := io.Pipe()
	defer from.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	task.To = to
	go func() { to.CloseWithError(g.run(ctx, replica.BackUp(task))) }()
	var err error
	if saved.Bytes, saved.SHA256, err = copySummed(w, from); err != nil {
		return GroupBackup{}, fmt.Errorf("afloat: back up group %d: %w", g.id, err)
	}
	saved.Kind, saved.Level = task.Kind, task.Header.Levels.Active
	saved.InMemoryUpTo = g.loop.host.store.InMemoryUpTo(saved.Kind)
	saved.Index, saved.Term = task.Header.Index, task.Header.Term
	return saved, nil
}

// RestoreGroup creates a group in a new cluster from a backup, with this host as its only voter, and returns once it
// leads. Then add the other voters with [Group.Change]. The group's indexes and terms continue from the backup's, and
// it remembers the backup's request ids. If the backup is damaged or truncated, no group is created. The store must
// be accepted.
//
// others are the hosts that will be added. They must answer, and if this host or any of them has the group, the error
// matches [ErrExists]. No other host is asked, so never call RestoreGroup in a cluster in which the group has served.
func (h *Host) RestoreGroup(ctx context.Context, saved GroupBackup, r io.Reader, others ...HostID) (*Group, error) {
	if h.ClusterID() == 0 {
		return nil, fmt.Errorf("afloat: restore group %d: %w", saved.Group, ErrNoCluster)
	}
	if saved.Index == 0 || saved.Term == 0 {
		return nil, fmt.Errorf("afloat: restore group %d: the description is none that Group.Backup has returned: %w", saved.Group, ErrInvalid)
	}
	h.store.LearnInMemory(saved.Kind, saved.InMemoryUpTo)
	// The bootstrap may go on after ctx ends and this call has returned. So it reads from a pipe, and never from r
	// itself.
	from, to := io.Pipe()
	g, founded := h.Group(saved.Group), make(chan error, 1)
	go func() {
		defer from.Close()
		founded <- h.propose(ctx, g, replica.Founding{
			Group: saved.Group, Kind: saved.Kind, Level: saved.Level, After: backend.Position{Index: saved.Index, Term: saved.Term},
			Founders: []HostID{h.ID()}, Peers: slices.Clone(others), IsNew: true, Random: rand.Uint64(),
			Snapshot: func(w io.Writer) error { return saved.Copy(w, from) },
		})
	}()
	_, err := io.Copy(to, r)
	to.CloseWithError(err)
	if err := <-founded; err != nil {
		return nil, fmt.Errorf("afloat: restore group %d: %w", saved.Group, err)
	}
	return g, nil
}

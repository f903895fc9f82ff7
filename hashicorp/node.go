package hashicorp

import (
	"io"
	"time"

	"github.com/hashicorp/raft"
)

// Node has the methods that *[Raft] and *raft.Raft share, for a program that chooses its library when it starts.
// The calls that register observers are left out, since each library has its own type for those.
type Node interface {
	Apply(command []byte, timeout time.Duration) raft.ApplyFuture
	ApplyLog(log raft.Log, timeout time.Duration) raft.ApplyFuture
	Barrier(timeout time.Duration) raft.Future

	BootstrapCluster(raft.Configuration) raft.Future
	GetConfiguration() raft.ConfigurationFuture
	AddVoter(id raft.ServerID, address raft.ServerAddress, prevIndex uint64, timeout time.Duration) raft.IndexFuture
	AddNonvoter(id raft.ServerID, address raft.ServerAddress, prevIndex uint64, timeout time.Duration) raft.IndexFuture
	DemoteVoter(id raft.ServerID, prevIndex uint64, timeout time.Duration) raft.IndexFuture
	RemoveServer(id raft.ServerID, prevIndex uint64, timeout time.Duration) raft.IndexFuture

	State() raft.RaftState
	Leader() raft.ServerAddress
	LeaderWithID() (raft.ServerAddress, raft.ServerID)
	LeaderCh() <-chan bool
	VerifyLeader() raft.Future
	LeadershipTransfer() raft.Future
	LeadershipTransferToServer(raft.ServerID, raft.ServerAddress) raft.Future

	Snapshot() raft.SnapshotFuture
	Restore(meta *raft.SnapshotMeta, state io.Reader, timeout time.Duration) error

	CurrentTerm() uint64
	LastIndex() uint64
	CommitIndex() uint64
	AppliedIndex() uint64
	LastContact() time.Time
	Stats() map[string]string
	String() string

	ReloadableConfig() raft.ReloadableConfig
	ReloadConfig(raft.ReloadableConfig) error
	Shutdown() raft.Future
}

var _, _ Node = (*Raft)(nil), (*raft.Raft)(nil)

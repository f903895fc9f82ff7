package fleet

import "context"

const (
	// shortLogParts is how many times as large as its logs a host's snapshots must be for those logs to count as short.
	// It is the limit of [afloat.Host.SnapshotLongLogs].
	shortLogParts = 8
	// mostListedReplicas bounds the hosts whose logs are looked at, since that lists every replica.
	mostListedReplicas = 1024
)

// wouldSnapshotInVain reports whether an order for snapshots would make a host write its state again, only to spare a
// migration the copying of short logs. Up to version 0.1.0 a host obeys that order for every log over 1/32 of its
// snapshot. Later builds, and hosts with little room for a copy of the logs, are left to judge for themselves.
func (c *Client) wouldSnapshotInVain(ctx context.Context, r *Report) bool {
	if r.Trust != nil || r.Replicas.Total > mostListedReplicas || r.Storage.FreeBytes < r.Storage.DiskBytes/2 {
		return false
	}
	groups, err := c.Groups(ctx, r.ID)
	var logs, snapshots int64
	for i := range groups {
		logs, snapshots = logs+groups[i].LogBytes, snapshots+groups[i].SnapshotBytes
	}
	return err == nil && logs <= snapshots/shortLogParts
}

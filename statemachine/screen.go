package statemachine

import "github.com/afloat-raft/afloat/backend"

// Screening is the verdict of [Kind.Screen] on a command. The zero value lets the command run normally.
type Screening struct {
	// Declined, unless nil, is returned as the command's result. The command does not reach Apply, and its request id
	// is not recorded, so the same request can still run later, in this group or another. A retry of a request that
	// may already have run is answered as usual.
	Declined []byte
	// Alone applies the command in a batch of its own, with [Command.Requests] set. Its result is left out when
	// replicas are compared.
	Alone bool
	// Origin, unless 0, is the group that first held the command's key. Request ids of different origins are kept
	// apart, since a client may number its requests to each group separately. If the id's After is beyond this
	// group's log, it may be another group's index. It then raises [Command.Base], instead of being refused.
	Origin backend.GroupID
}

// Requests is a group's table of the request ids that have run. When keys move to another group, move this table with
// them, so that retries still take effect only once.
type Requests interface {
	// Export encodes the table in at most 4 MiB, with as many of the newest results as fit. Replicas may differ in
	// which results those are.
	Export() []byte
	// Import merges in another group's table, which must be carried in the command so that every replica gets the
	// same bytes. It returns the group's new [Command.Base].
	//
	// The After of a request id must be comparable across both groups. So from now on, After is a log index of this
	// group plus the base, which puts it above the other group's indexes. A lower After is safe, but may be refused
	// as too old.
	Import(exported []byte) (base uint64, err error)
}

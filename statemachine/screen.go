package statemachine

import "github.com/afloat-raft/afloat/backend"

// Screening is what [Kind.Screen] says of a command. The zero value lets it run like any other.
type Screening struct {
	// Declined, unless it is nil, is the command's result. Apply is not given the command, and its
	// request id is not recorded. So the same request can run later, in this group or in another. A retry of a request that may have run is answered as usual.
	Declined []byte
	// Alone gives the command a batch of its own, and [Command.Requests]. Replicas do not compare its result.
	Alone bool
	// Origin, unless it is 0, is the group that the command's key was first in. Request ids of
	// different origins are kept apart, since a client may have numbered each group's requests by themselves.
	// An After that the group has not reached may then be another group's, so it raises the base, and is not refused.
	Origin backend.GroupID
}

// Requests is a group's record of the request ids that have run. With it, keys move to another group, and their retries still run once.
type Requests interface {
	// Export returns the record in 4 MiB at most, with as many of the newest results as fit. Replicas may differ in which those are.
	Export() []byte
	// Import adds another group's record, which must come from the command. It returns the group's new base.
	//
	// An id's After must mean the same in both groups. So from now on it is an index of this group plus that base,
	// which puts it above the other's indexes. A lower After is safe, but may be refused as too old.
	Import(exported []byte) (base uint64, err error)
}

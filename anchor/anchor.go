// Package anchor defines the place outside a host's disk in which the host records how far that disk has come.
//
// A host that has an anchor keeps its standing across a reboot or a move to another machine, if it stopped in good order. It also
// recognizes an old copy of its disk without the help of its peers. Packages etcd and kubernetes are implementations, package
// anchortest checks any other, and docs/anchor.md is the manual.
package anchor

import "context"

// Anchor keeps one value for each store. It must not be restored from a backup together with the stores' disks.
//
// A name has up to 63 lower-case letters, digits and hyphens, and is unique among all clusters. A value has up to 200 printable ASCII
// characters, and "" stands for none. Both methods must be linearizable and safe for concurrent use, and must return when ctx ends.
type Anchor interface {
	// Load returns the value of a name.
	Load(ctx context.Context, name string) (string, error)
	// CompareAndSwap durably replaces the value of a name if that value is old, and reports whether it did.
	// The next value is never "". After an error the swap may have happened, or may still happen.
	CompareAndSwap(ctx context.Context, name, old, next string) (bool, error)
}

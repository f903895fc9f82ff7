package afloat

import (
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/wire"
	v1 "github.com/afloat-raft/afloat/internal/wire/v1"
)

// Release is what a build knows. It is a plain value: to make a host speak only
// dialect v1, give it V1().Dialects.
type Release struct {
	// Name is shown in status, and recorded in the store. Nothing depends on it.
	Name string
	// Build tells apart programs of one release, such as before and after a bug fix.
	// It is shown in status. The default is the commit that the program was built from.
	Build string
	// Level is the highest protocol level that the release can read.
	Level uint16
	// Dialects are offered on every connection. The highest in common is used.
	Dialects []Dialect
	// Backends can be opened and migrated to. A new store is made on the first.
	Backends []backend.Driver
}

// Dialect is an encoding of the messages between hosts.
type Dialect = wire.Dialect

// V1 is the first release: dialect v1 and protocol level 1.
func V1(backends ...backend.Driver) Release {
	return Release{Name: "v1", Level: 1, Dialects: []Dialect{v1.Dialect()}, Backends: backends}
}

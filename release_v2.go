//go:build !afloat_v1

package afloat

import (
	"github.com/afloat-raft/afloat/backend"
	v1 "github.com/afloat-raft/afloat/internal/wire/v1"
	v2 "github.com/afloat-raft/afloat/internal/wire/v2"
)

// V2 is the current release: wire formats v1 and v2, and protocol levels up to 3. docs/internals/formats/README.md says
// what each level brings. The build tag afloat_v1 leaves it out.
func V2(backends ...backend.Driver) Release {
	return Release{Name: "v2", Level: 3, Dialects: []Dialect{v1.Dialect(), v2.Dialect()}, Backends: backends}
}

func currentRelease() Release { return V2() }

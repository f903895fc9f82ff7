//go:build known_failures && linux

package scenario

import (
	"testing"

	"github.com/afloat-raft/afloat/internal/testenv"
)

// It fails with: a second cluster is founded
func TestInitFoundsNoSecondClusterThoughEveryHostHasLostItsDisk(t *testing.T) {
	testenv.Run(t, func(t *testing.T) {
		c := startGroup(t, 3, 3, oldBuild)
		rebootAllWithoutDisks(t, c, oldBuild)
		if c.Host(1).Init(c.Context()) == nil {
			t.Error("a second cluster is founded")
		}
	})
}

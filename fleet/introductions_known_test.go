//go:build known_failures

package fleet

import "testing"

func TestAnEmptiedSpareGetsTheDirectoryThoughItsJoinHostIsRetired(t *testing.T) {
	healsWithoutItsJoinHost(t, 4*introductionGap)
}

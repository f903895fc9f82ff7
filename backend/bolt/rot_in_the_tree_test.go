//go:build known_failures

package bolt

import "testing"

// The batch has changed the records in memory by then, and is only half in the transaction. So there is nothing to make the file again from.
func TestAWriteThatMeetsARottenBranchDoesNotCostTheInstance(t *testing.T) {
	b := withRottenBranch(t)
	_ = b.Apply(logOf(1, 40, 1))
	check(t, second(exportImage(t, b, b.image())))
}

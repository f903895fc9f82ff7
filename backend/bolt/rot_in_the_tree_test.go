//go:build known_failures

package bolt

import (
	"os"
	"testing"
)

// The harm is done through the page cache, so the mapped file shows it, as it does for a page that was not in memory when it rotted.
func TestRotInThePageOfABranchDoesNotCostTheInstance(t *testing.T) {
	b := create(t)
	check(t, b.Apply(logOf(1, 0, 40)), b.Apply(logOf(2, 0, 40)), b.Sync())
	f := must(os.OpenFile(b.path, os.O_WRONLY, 0))
	check(t, second(f.WriteAt(make([]byte, 512), int64(b.bucket.Root())*pageBytes)), f.Close())
	renew(t, b)
	check(t, second(exportImage(t, b, b.image())))
}

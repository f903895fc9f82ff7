package book

import (
	"fmt"
	"testing"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/afloattest"
)

// A process has 128 TiB of addresses, and each book maps some.
func TestThousandsOfBooksAreOpenAtOnce(t *testing.T) {
	dir := afloattest.RuntimeDir(t) // where a sync takes no time
	for i := range 2100 {
		open(t, fmt.Sprint(dir, "/book-", i), afloat.Stamp{})
	}
}

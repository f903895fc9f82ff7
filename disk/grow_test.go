package disk

import (
	"bytes"
	"testing"
)

func TestZerosAheadOfASmallWriteGoPastTheCacheAndEndWithAPage(t *testing.T) {
	for _, end := range []int64{0, 300, PageBytes, 5*PageBytes - 1} {
		for _, written := range []int{1, 300, 3000, 20 << 10} {
			ahead := ZerosAhead(end, written, 4<<20)
			if from, to := directPart(ahead, end); to != len(ahead) || to-from < directBytes || len(bytes.Trim(ahead, "\x00")) > 0 {
				t.Errorf("after %d bytes that end at %d, bytes %d to %d of %d go past the cache", written, end, from, to, len(ahead))
			}
		}
	}
}

func TestZerosAheadKeepToTheirLimitAndFollowNoLargeWrite(t *testing.T) {
	if limited, large := ZerosAhead(300, 300, 1000), ZerosAhead(300, 64<<10, 4<<20); len(limited) != 1000 || large != nil {
		t.Errorf("%d zeros come within a limit of 1,000, and %d after a large write", len(limited), len(large))
	}
}

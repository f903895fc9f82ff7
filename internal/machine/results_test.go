package machine

import (
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/status"
)

func TestATrailStaysShortAndSharesEarlyMarksWithOneThatBeganLater(t *testing.T) {
	const began, end = 900_001, 1_000_000
	long, short := resultTrail{exact: 64}, resultTrail{exact: 64}
	for index := uint64(2); index <= end; index++ {
		if long.add(index, []byte("ok")); index >= began {
			short.add(index, []byte("ok"))
		}
	}
	shared := slices.DeleteFunc(short.marks, func(m status.ResultMark) bool {
		return !slices.ContainsFunc(long.marks, func(other status.ResultMark) bool { return other.Index == m.Index })
	})
	if len(long.marks) > 1200 || shared[0].Index > began+(end-began)/32 || shared[len(shared)-64].Index != end-63 {
		t.Fatalf("the long trail has %d marks, and the two share %v", len(long.marks), shared)
	}
}

func BenchmarkResultTrail(b *testing.B) {
	trail, result := resultTrail{exact: 64}, []byte(":1234567\r\n")
	for index := uint64(2); b.Loop(); index++ {
		trail.add(index, result)
	}
}

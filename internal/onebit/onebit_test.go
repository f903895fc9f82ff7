package onebit

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func sum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

func TestOneWrongBitIsMendedAndAFewAreNeverTakenForOne(t *testing.T) {
	sound, random := make([]byte, 512), rand.New(rand.NewPCG(1, 1))
	_, _ = rand.NewChaCha8([32]byte{}).Read(sound)
	for bit := range 8 * len(sound) {
		b := bytes.Clone(sound)
		b[bit/8] ^= 1 << (bit % 8)
		if at, ok := Mend(b, sum(b)^sum(sound)); !ok || at != bit/8 || !bytes.Equal(b, sound) {
			t.Fatalf("bit %d was not mended", bit)
		}
		for _, other := range random.Perm(8 * len(b))[:2+bit%3] {
			b[other/8] ^= 1 << (other % 8)
		}
		if _, ok := Mend(b, sum(b)^sum(sound)); ok {
			t.Fatalf("%d wrong bits were taken for one", 2+bit%3)
		}
	}
}

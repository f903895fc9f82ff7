package bolt

import (
	"bytes"

	"github.com/afloat-raft/afloat/internal/onebit"
)

// passOver lets Open get past an entry whose value has one flipped bit. It returns the corrected value, or nil if one
// bit does not explain the failed checksum. Open needs only an entry's key, and the correction shows that the key is
// right. No second checksum confirms the corrected value, so it is not written back: reads of the entry keep failing as
// damaged, and its replica replaces it.
func (b *instance) passOver(key, value []byte) []byte {
	n := len(value) - 4
	if _, _, isEntry := decodeEntryKey(key); !isEntry || n < 0 {
		return nil
	}
	body := bytes.Clone(value[:n])
	if _, ok := onebit.Mend(body, checksum(key, body)^uint32(sealOf(value))); !ok {
		return nil
	}
	if log := b.options.Logger; log != nil {
		log.Error("one bit of an entry is wrong, and the entry is passed over; check the disk", "path", b.path, "key", key)
	}
	return seal(key, body)
}

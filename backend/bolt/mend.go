package bolt

import (
	"bytes"

	"github.com/afloat-raft/afloat/internal/onebit"
)

// passOver returns an entry's value that fails its checksum with one bit turned back, or nil if that is not all that is wrong. A start needs
// only the key of an entry, and this shows that the key is right. No second checksum confirms the value, so it is not put back: the entry
// goes on reading as damaged, and its replica replaces it.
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

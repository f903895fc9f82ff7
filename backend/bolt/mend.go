package bolt

import (
	"bytes"

	"github.com/afloat-raft/afloat/internal/onebit"
)

// mend returns a value that fails its checksum with one bit turned back, or nil if that is not all that is wrong.
// A start needs only the key of an entry. So a long one is not put back, and its replica replaces it.
func (b *instance) mend(key, value []byte) []byte {
	n := len(value) - 4
	if n < 0 {
		return nil
	}
	body := bytes.Clone(value[:n])
	at, ok := onebit.Mend(body, checksum(key, body)^uint32(sealOf(value)))
	_, _, isEntry := decodeEntryKey(key)
	sure := at == n || n < onebit.SureBytes || !isEntry && n <= onebit.SureFieldBytes
	if !ok || !sure && !isEntry {
		return nil
	}
	if log := b.options.Logger; log != nil {
		log.Error("one bit of a value is wrong, and is passed over; check the disk", "path", b.path, "key", key)
	}
	if sure && !bytes.Equal(key, headKey) { // each commit writes the head
		b.mended = append(b.mended, heldValue{bytes.Clone(key), bytes.Clone(body)})
	}
	return seal(key, body)
}

// putMended leaves the values for the next commit.
func (b *instance) putMended() error {
	b.held = b.mended
	for _, m := range b.mended {
		if err := b.put(m.key, m.body); err != nil {
			return err
		}
	}
	return nil
}

package book

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"

	bolt "go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat"
)

// A book's file has one bucket of JSON values, under these keys. bbolt would not notice a changed digit, so each value
// is followed by a checksum. Nor would it notice a record that a damaged page hides, so a second bucket lists every key
// with that checksum: see list.go.
const (
	stampKey       = "stamp"
	accountPrefix  = "account/"
	transferPrefix = "transfer/"
)

var bucketName = []byte("records")

// records are a book's content, within one transaction.
type records struct {
	tx *bolt.Tx
	// err is the first failure to read or write. It must fail the whole transaction. Returning it as the command's
	// answer would skip a command that every other replica applies.
	err error
}

// update runs f in a transaction, and commits and syncs that unless it has failed.
func (b *Book) update(f func(*records)) error {
	r := b.begin(true)
	defer r.end()
	if f(r); r.err != nil {
		return r.err
	}
	return b.locked(func() error {
		id := r.tx.ID()
		err := r.tx.Commit()
		if err == nil {
			b.committed = id
		}
		return err
	})
}

// begin starts a transaction. If it cannot, the records have an error, and every call on them does nothing.
func (b *Book) begin(writable bool) *records {
	r := &records{}
	r.err = b.locked(func() (err error) {
		if r.tx, err = b.db.Begin(writable); err != nil {
			return err
		}
		seen := r.tx.ID()
		if writable {
			seen--
		}
		// If the newer of its two meta pages is damaged, bbolt silently uses the older one, whose tree is sound but
		// lacks the last batch.
		if seen < b.committed {
			return damaged("its last transaction is gone")
		}
		return nil
	})
	return r
}

// end rolls the transaction back, unless it was committed. It does so on another goroutine, because a panic may have
// left bbolt's locks held.
func (r *records) end() {
	if r.tx != nil {
		go guard(r.tx.Rollback) //nolint:errcheck // it fails only after a commit
	}
}

func (r *records) fail(err error) { r.err = cmp.Or(r.err, err) }

func (r *records) do(call func(*bolt.Bucket) error) {
	if r.err == nil {
		r.err = guard(func() error { return call(r.tx.Bucket(bucketName)) })
	}
}

// createIfNew gives a file that holds nothing its bucket, and the zero stamp.
func (r *records) createIfNew() {
	r.do(func(*bolt.Bucket) (err error) {
		if name, _ := r.tx.Cursor().First(); name == nil {
			if _, err = r.tx.CreateBucket(bucketName); err == nil {
				_, err = r.tx.CreateBucket(listName)
			}
			r.put(stampKey, afloat.Stamp{})
		}
		return cmp.Or(err, r.err)
	})
}

func (r *records) get(key string, into any) (found bool) {
	r.do(func(bucket *bolt.Bucket) error {
		stored := bucket.Get([]byte(key))
		if !bytes.Equal(sumOf(stored), r.list().Get([]byte(key))) {
			return errUnlisted
		}
		if found = stored != nil; !found {
			return nil
		}
		value, err := unseal([]byte(key), stored)
		return cmp.Or(err, json.Unmarshal(value, into))
	})
	return found
}

func (r *records) put(key string, value any) {
	data, err := json.Marshal(value)
	r.fail(err)
	r.putJSON([]byte(key), data)
}

func (r *records) putJSON(key, value []byte) {
	r.do(func(bucket *bolt.Bucket) error {
		stored := binary.BigEndian.AppendUint32(value, checksum(key, value))
		if err := bucket.Put(key, stored); err != nil {
			return err
		}
		return r.list().Put(key, sumOf(stored))
	})
}

// each visits the records under a prefix, in order. Their bytes are valid only during the visit.
func (r *records) each(prefix string, visit func(key, value []byte) error) {
	r.do(func(bucket *bolt.Bucket) error {
		c, list := bucket.Cursor(), r.list().Cursor()
		key, stored := c.Seek([]byte(prefix))
		for listed, sum := list.Seek([]byte(prefix)); key != nil || listed != nil; listed, sum = list.Next() {
			if !bytes.Equal(key, listed) || !bytes.Equal(sumOf(stored), sum) {
				return errUnlisted
			}
			value, err := unseal(key, stored)
			if err != nil || !bytes.HasPrefix(key, []byte(prefix)) {
				return err
			}
			if err := visit(key, value); err != nil {
				return err
			}
			key, stored = c.Next()
		}
		return nil
	})
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

// unseal verifies a stored value's checksum, and returns the value without it.
func unseal(key, stored []byte) (value []byte, err error) {
	n := len(stored) - crc32.Size
	if n < 0 || binary.BigEndian.Uint32(stored[n:]) != checksum(key, stored[:n]) {
		return nil, damaged("a record fails its checksum")
	}
	return stored[:n], nil
}

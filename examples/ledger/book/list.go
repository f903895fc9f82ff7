package book

import (
	"bytes"
	"encoding/json"
	"hash/crc32"

	bolt "go.etcd.io/bbolt"
)

// One wrong bit in a page can hide records, while all the remaining ones still pass their checksums. A retry of a
// hidden transfer would then be booked again. So a second bucket, the list, has every key with its checksum, on other
// pages. Every read compares the two.

var (
	listName    = []byte("checksums")
	errUnlisted = damaged("its records are not those that it lists")
)

func (r *records) list() *bolt.Bucket { return r.tx.Bucket(listName) }

// sumOf returns the checksum that a stored value ends with.
func sumOf(stored []byte) []byte { return stored[max(0, len(stored)-crc32.Size):] }

// catchUpList sets up a new file, or builds the list for a file that was last written by a program which kept no list.
// Every transaction stores the stamp, so the list is up to date if it has the stamp's checksum. The stamp is therefore
// listed last.
func (b *Book) catchUpList() (err error) {
	for from, done := []byte(nil), false; !done && err == nil; {
		err = b.update(func(r *records) {
			r.createIfNew()
			r.do(func(bucket *bolt.Bucket) error {
				list, err := r.tx.CreateBucketIfNotExists(listName)
				if err != nil {
					return err
				}
				stamp := bytes.Clone(sumOf(bucket.Get([]byte(stampKey))))
				if done = bytes.Equal(stamp, list.Get([]byte(stampKey))); done {
					return nil
				}
				if from == nil {
					if err := checkWhole(bucket, list); err != nil {
						return err
					}
				}
				if from, err = listSome(bucket, list, from); err != nil || from != nil {
					return err
				}
				done = true
				return list.Put([]byte(stampKey), stamp)
			})
		})
	}
	return err
}

// listSome adds one transaction's worth of records to the list, beginning at from. It returns the next key, or nil at
// the end.
func listSome(bucket, list *bolt.Bucket, from []byte) (next []byte, err error) {
	c := bucket.Cursor()
	key, stored := c.Seek(from)
	for n := 0; key != nil && n < recordsPerTransaction && err == nil; n++ {
		if string(key) != stampKey {
			err = list.Put(key, bytes.Clone(sumOf(stored)))
		}
		key, stored = c.Next()
	}
	return bytes.Clone(key), err
}

// checkWhole checks that no record is missing before the list is rebuilt, which would otherwise hide the loss for good.
// A ledger never erases, so every key that was ever listed must be there, and the accounts' debits and credits must
// each add up to the entries.
func checkWhole(bucket, list *bolt.Bucket) error {
	var debits, credits, booked int64 // they overflow alike
	err := bucket.ForEach(func(key, stored []byte) error {
		var record struct {
			Account
			Entry
		}
		value, err := unseal(key, stored)
		if err == nil && string(key) != stampKey {
			err = json.Unmarshal(value, &record)
		}
		debits, credits, booked = debits+record.Debits, credits+record.Credits, booked+record.Cents
		return err
	})
	if err != nil {
		return err
	}
	if debits != booked || credits != booked {
		return damaged("its accounts do not add up to its entries")
	}
	return list.ForEach(func(key, _ []byte) error {
		if bucket.Get(key) == nil {
			return errUnlisted
		}
		return nil
	})
}

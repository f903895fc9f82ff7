package book

import (
	"cmp"
	"encoding/json"
	"strings"

	bolt "go.etcd.io/bbolt"
)

// A book's file has one bucket of JSON values, under these keys.
const (
	appliedKey     = "applied"
	accountPrefix  = "account/"
	transferPrefix = "transfer/"
)

var bucketName = []byte("records")

// records are a book's content, within one transaction.
type records struct {
	bucket *bolt.Bucket
	// err is a failure to read or write. It must fail the whole transaction: to make it the
	// command's answer would skip a command that every other replica applies.
	err error
}

func recordsOf(tx *bolt.Tx) *records { return &records{bucket: tx.Bucket(bucketName)} }

func (r *records) get(key string, into any) (found bool) {
	data := r.bucket.Get([]byte(key))
	if data != nil {
		r.err = cmp.Or(r.err, json.Unmarshal(data, into))
	}
	return data != nil
}

func (r *records) put(key string, value any) {
	data, err := json.Marshal(value)
	r.err = cmp.Or(r.err, err, r.bucket.Put([]byte(key), data))
}

func (r *records) under(prefix string) map[string]json.RawMessage {
	found, c := map[string]json.RawMessage{}, r.bucket.Cursor()
	for key, value := c.Seek([]byte(prefix)); strings.HasPrefix(string(key), prefix); key, value = c.Next() {
		found[string(key[len(prefix):])] = value
	}
	return found
}

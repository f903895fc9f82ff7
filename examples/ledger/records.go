package main

import (
	"cmp"
	"encoding/json"
	"io"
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

// line is a record in a snapshot.
type line struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value"`
}

func (r *records) writeTo(w io.Writer) error {
	lines := json.NewEncoder(w)
	return r.bucket.ForEach(func(key, value []byte) error { return lines.Encode(line{string(key), value}) })
}

func (r *records) readFrom(from io.Reader) error {
	for lines := json.NewDecoder(from); ; {
		var l line
		switch err := lines.Decode(&l); {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
		if err := r.bucket.Put([]byte(l.Key), l.Value); err != nil {
			return err
		}
	}
}

package book

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/afloat-raft/afloat"
)

// One bit turns in the count of a leaf page, which hides its last records. Every record that is left passes its checksum.
// The book must say that it is damaged before it books a retry a second time, or hands the loss to another replica.
func TestABookWithHiddenRecordsNeitherBooksARetryTwiceNorIsSentToAPeer(t *testing.T) {
	var retries []*afloat.Command
	for n := range 500 {
		retries = append(retries, &afloat.Command{Level: 1, Data: transfer(fmt.Sprint(n), 1)})
	}
	for name, use := range map[string]func(*Book, io.Writer) error{
		"a snapshot": func(b *Book, w io.Writer) error { return b.Snapshot(afloat.Point{})(w) },
		"the balances after retries": func(b *Book, w io.Writer) error {
			if err := b.Apply(retries); err != nil {
				return err
			}
			answer, err := b.Query(t.Context(), nil)
			_, _ = w.Write(answer)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var want, got bytes.Buffer
			check(t, use(filled(t), &want))
			b := filled(t)
			check(t, b.Close())
			harm(t, b.path, func(file []byte) []byte {
				const leaf, flagsAt, countAt = 2, 8, 10
				for page := range slices.Chunk(file, os.Getpagesize()) {
					if count := binary.NativeEndian.Uint16(page[countAt:]); page[flagsAt] == leaf && bytes.Contains(page, []byte("transfer/250{")) {
						binary.NativeEndian.PutUint16(page[countAt:], count&(count-1))
					}
				}
				return file
			})
			b, _, err := Open(b.path)
			if err == nil {
				defer b.Close()
				err = use(b, &got)
			}
			if !errors.Is(err, afloat.ErrStateDamaged) && !bytes.Equal(got.Bytes(), want.Bytes()) {
				t.Errorf("with the error %v it gave %d bytes, %.90q, and a sound book gives %d, %.90q", err, got.Len(), got.Bytes(), want.Len(), want.Bytes())
			}
		})
	}
}

// behindItsBack changes a book's file as a program would that knows nothing of the list.
func behindItsBack(t *testing.T, b *Book, change func(*bolt.Tx) error) {
	t.Helper()
	check(t, b.db.Update(change))
}

func dropList(tx *bolt.Tx) error { return tx.DeleteBucket(listName) }

func hideOne(tx *bolt.Tx) error { return tx.Bucket(bucketName).Delete([]byte(transferPrefix + "250")) }

func TestARecordThatGoesMissingWhileTheBookIsOpenIsNoticed(t *testing.T) {
	b := filled(t)
	behindItsBack(t, b, hideOne)
	for _, err := range []error{b.Snapshot(afloat.Point{})(io.Discard), b.Apply([]*afloat.Command{{Level: 1, Data: transfer("250", 1)}})} {
		if !errors.Is(err, afloat.ErrStateDamaged) {
			t.Errorf("got %v", err)
		}
	}
}

func TestABookThatAnEarlierProgramHasWrittenOpensUnlessItLacksARecord(t *testing.T) {
	// goBack is what is left when the earlier program has booked the last transfer in a file that had a list.
	goBack := func(tx *bolt.Tx) error {
		list := tx.Bucket(listName)
		return errors.Join(list.Delete([]byte(transferPrefix+"499")),
			list.Put([]byte(stampKey), []byte("past")), list.Put([]byte(accountPrefix+"bob"), []byte("past")))
	}
	for name, earlier := range map[string]func(*bolt.Tx) error{"it has no list": dropList, "its list is behind": goBack} {
		for _, lacks := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", and lacks a record: ", lacks), func(t *testing.T) {
				var want, got bytes.Buffer
				b := filled(t)
				check(t, b.Snapshot(afloat.Point{})(&want))
				if behindItsBack(t, b, earlier); lacks {
					behindItsBack(t, b, hideOne)
				}
				check(t, b.Close())
				b, _, err := Open(b.path)
				if err == nil {
					defer b.Close()
					err = b.Snapshot(afloat.Point{})(&got)
				}
				if errors.Is(err, afloat.ErrStateDamaged) != lacks || !lacks && !bytes.Equal(got.Bytes(), want.Bytes()) {
					t.Errorf("got %d bytes of %d, and %v", got.Len(), want.Len(), err)
				}
			})
		}
	}
}

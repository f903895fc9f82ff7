//go:build known_failures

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

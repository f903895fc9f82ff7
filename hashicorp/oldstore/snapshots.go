package oldstore

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc64"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/hashicorp/raft"
)

// fileSnapshots reads the folder of a raft.FileSnapshotStore. That type itself cannot be used here: it writes to the
// folder when it is opened, and silently skips a snapshot whose metadata is damaged.
type fileSnapshots string

type snapshotFile struct {
	raft.SnapshotMeta
	CRC []byte
	dir string
}

func (base fileSnapshots) Snapshot() (*raft.SnapshotMeta, io.ReadCloser, error) {
	root := filepath.Join(string(base), "snapshots")
	entries, err := os.ReadDir(root)
	if err != nil {
		return nil, nil, err
	}
	var newest *snapshotFile
	for _, entry := range entries {
		if !entry.IsDir() || strings.HasSuffix(entry.Name(), ".tmp") {
			continue
		}
		s := &snapshotFile{dir: filepath.Join(root, entry.Name())}
		text, err := os.ReadFile(filepath.Join(s.dir, "meta.json"))
		if err := cmp.Or(err, json.Unmarshal(text, s)); err != nil {
			return nil, nil, damaged(s.dir, err)
		}
		if !strings.HasPrefix(entry.Name(), fmt.Sprintf("%d-%d-", s.Term, s.Index)) {
			return nil, nil, damaged(s.dir, fmt.Errorf("its metadata has term %d and index %d", s.Term, s.Index))
		}
		if newest == nil || cmp.Or(cmp.Compare(s.Term, newest.Term), cmp.Compare(s.Index, newest.Index)) >= 0 {
			newest = s
		}
	}
	if newest == nil {
		return nil, nil, nil
	}
	if newest.Version != 1 {
		return nil, nil, fmt.Errorf("%s is a snapshot of version %d, and only version 1 can be imported", newest.dir, newest.Version)
	}
	file, err := os.Open(filepath.Join(newest.dir, "state.bin"))
	if err != nil {
		return nil, nil, damaged(newest.dir, err)
	}
	return &newest.SnapshotMeta, &checkedFile{file, crc64.New(crc64.MakeTable(crc64.ECMA)), newest.CRC}, nil
}

// checkedFile ends with an error in place of io.EOF if its checksum is wrong.
type checkedFile struct {
	file *os.File
	sum  hash.Hash
	want []byte
}

func (f *checkedFile) Read(b []byte) (int, error) {
	n, err := f.file.Read(b)
	f.sum.Write(b[:n])
	if err == io.EOF && !bytes.Equal(f.sum.Sum(nil), f.want) {
		return n, damaged(f.file.Name(), errors.New("its checksum is wrong"))
	}
	return n, err
}

func (f *checkedFile) Close() error { return f.file.Close() }

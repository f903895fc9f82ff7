package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
)

// Entry is a [backend.Entry] in a sample of a group's traffic.
type Entry struct {
	Index uint64            `json:"index"`
	Term  uint64            `json:"term"`
	Kind  backend.EntryKind `json:"kind"`
	Level backend.Level     `json:"level"`
	Data  []byte            `json:"data"`
}

func trafficFile(folder string, group afloat.GroupID) string {
	return filepath.Join(folder, fmt.Sprint("traffic-", group))
}

// WriteTraffic durably writes a sample of a group's entries, which must not be empty. It returns the sample's
// description for [Manifest.Traffic].
func (d *Draft) WriteTraffic(group afloat.GroupID, level afloat.Level, entries []Entry) (afloat.GroupBackup, error) {
	data, err := json.Marshal(entries)
	if err != nil {
		return afloat.GroupBackup{}, err
	}
	sum := sha256.Sum256(data)
	sample := afloat.GroupBackup{Group: group, Level: level, Index: entries[0].Index - 1, Bytes: int64(len(data)), SHA256: hex.EncodeToString(sum[:])}
	return sample, d.writeSealed(trafficFile(d.work.Path, group), func(w io.Writer) error { _, err := w.Write(data); return err })
}

// ReadTraffic reads and verifies the entries of one sample in [Manifest.Traffic].
func (b *Backup) ReadTraffic(sample afloat.GroupBackup) (entries []Entry, err error) {
	f, err := b.openFile(trafficFile(b.Path, sample.Group))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var data bytes.Buffer
	if err := sample.Copy(&data, f); err != nil {
		return nil, fmt.Errorf("%s: %w", trafficFile(b.Path, sample.Group), err)
	}
	err = json.Unmarshal(data.Bytes(), &entries)
	return entries, err
}

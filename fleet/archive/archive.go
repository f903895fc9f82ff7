// Package archive keeps the backups of a fleet in a folder, and checks them. docs/formats/backup.md gives the format.
//
// Each backup is a folder of its own, which gets its name only once all of it is durable. A backup that has its name is never changed or deleted.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

const (
	format       = 1
	manifestFile = "manifest.json"
	sumFile      = "manifest.sha256"
)

// ErrNone means that a folder holds no finished backup.
var ErrNone = errors.New("there is no finished backup")

// Manifest says what a backup holds.
type Manifest struct {
	Format    int              `json:"format"`
	Cluster   string           `json:"cluster"`
	ClusterID afloat.ClusterID `json:"cluster_id"`
	// Began is a moment before which every acknowledged write is in the backup.
	Began time.Time `json:"began"`
	// Backend is the one that a restore puts the stores on. It is "" if the fleet had never committed, and its hosts differed.
	Backend string `json:"backend,omitempty"`
	// Directory is the fleet's, as package fleet encodes it.
	Directory json.RawMessage `json:"directory"`
	// Groups are in the order of their ids.
	Groups []Group `json:"groups"`
	// Traffic describes the samples of some groups' later entries, which only a replay reads. Index is the entry before a sample's first.
	Traffic []afloat.GroupBackup `json:"traffic,omitempty"`
}

// Group describes the file of one group.
type Group struct {
	afloat.GroupBackup
	// Host is the one whose replica was saved, and Voters is how many voters the group had.
	Host   afloat.HostID `json:"host"`
	Voters int           `json:"voters"`
}

// Backup is a finished backup.
type Backup struct {
	Manifest
	// Path is its own folder.
	Path string
	// ID tells it from every other backup. It is the beginning of its manifest's SHA-256.
	ID uint64
}

// Open reads the manifest of a backup. path is that backup's own folder, or a folder of backups, of which Open takes the last.
func Open(path string) (*Backup, error) {
	last, _, err := lastIn(path)
	if err != nil {
		return nil, err
	}
	b := &Backup{Path: filepath.Join(path, last)}
	data, err := os.ReadFile(filepath.Join(b.Path, manifestFile))
	if last == "" && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNone, path)
	}
	sum, sumErr := os.ReadFile(filepath.Join(b.Path, sumFile))
	if err = errors.Join(err, sumErr); err == nil && !bytes.Equal(sum, sumLine(data)) {
		err = fmt.Errorf("%s does not match %s", manifestFile, sumFile)
	}
	if err == nil {
		err = json.Unmarshal(data, &b.Manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup in %s is damaged: %w", b.Path, err)
	}
	if b.Format != format {
		return nil, fmt.Errorf("the backup in %s has format %d, and this build reads only %d", b.Path, b.Format, format)
	}
	b.ID = idOf(data)
	return b, nil
}

// sumLine is what sha256sum prints for the manifest.
func sumLine(manifest []byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(manifest), manifestFile)
}

func idOf(manifest []byte) uint64 {
	sum := sha256.Sum256(manifest)
	return binary.BigEndian.Uint64(sum[:])
}

// lastIn returns the name and number of a folder's last backup, or "" and 0. Backups are ordered by their numbers, since a clock may be wrong.
func lastIn(folder string) (name string, number int, err error) {
	entries, err := os.ReadDir(folder)
	for _, e := range entries {
		var n int
		if _, err := fmt.Sscanf(e.Name(), "backup-%d-", &n); err == nil && n > number {
			name, number = e.Name(), n
		}
	}
	return name, number, err
}

func groupFile(folder string, group afloat.GroupID) string {
	return filepath.Join(folder, fmt.Sprint("group-", group))
}

// Bytes returns the size of all groups.
func (m *Manifest) Bytes() (total int64) {
	for i := range m.Groups {
		total += m.Groups[i].Bytes
	}
	return total
}

// OpenGroup opens the file of a group. It does not check the bytes.
func (b *Backup) OpenGroup(group afloat.GroupID) (io.ReadCloser, error) {
	return os.Open(groupFile(b.Path, group))
}

// Check reads every group's file, and holds it against the manifest.
func (b *Backup) Check(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(max(8, runtime.GOMAXPROCS(0)))
	for _, sample := range b.Traffic {
		all.Go(func() error {
			_, err := b.ReadTraffic(sample)
			return err
		})
	}
	for i := range b.Groups {
		all.Go(func() error {
			f, err := b.OpenGroup(b.Groups[i].Group)
			if err != nil {
				return err
			}
			defer f.Close()
			return b.Groups[i].Copy(discardUntil(ctx.Err), f)
		})
	}
	if err := all.Wait(); err != nil {
		return fmt.Errorf("check %s: %w", b.Path, err)
	}
	return nil
}

// discardUntil takes all bytes, until the function returns an error.
type discardUntil func() error

func (failure discardUntil) Write(p []byte) (int, error) { return len(p), failure() }

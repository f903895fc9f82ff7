// Package archive keeps the backups of a fleet in a folder, and verifies them. docs/internals/formats/backup.md gives
// the format.
//
// Each backup is a folder of its own, which gets its final name only once all of it is durable. After that, this
// package never changes or deletes it.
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
	"regexp"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
)

const (
	// format is the format version of an unencrypted backup, and sealedFormat that of an encrypted one.
	format, sealedFormat = 1, 2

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
	// Began is when the backup started. Every write that was acknowledged before then is in the backup.
	Began time.Time `json:"began"`
	// Backend is the backend on which a restore creates the stores. It is "" if the fleet had never committed, and its
	// hosts used different backends.
	Backend string `json:"backend,omitempty"`
	// Directory is the fleet's directory, as package fleet encodes it.
	Directory json.RawMessage `json:"directory,omitempty"`
	// Groups are in the order of their ids.
	Groups []Group `json:"groups,omitempty"`
	// Traffic describes the samples of log entries that follow some groups' states. Only a replay reads them. Each
	// sample's Index is that of the entry before its first.
	Traffic []afloat.GroupBackup `json:"traffic,omitempty"`
	// Keys are the public keys that the backup is encrypted to, and Sealed describes its files as they are stored.
	Keys   []string     `json:"keys,omitempty"`
	Sealed []SealedFile `json:"sealed,omitempty"`
}

// Group describes the file of one group.
type Group struct {
	afloat.GroupBackup
	// Host is the host whose replica was saved, and Voters is how many voters the group had.
	Host   afloat.HostID `json:"host"`
	Voters int           `json:"voters"`
}

// Backup is a finished backup.
type Backup struct {
	Manifest
	// Path is the backup's own folder.
	Path string
	// ID identifies the backup. It is the first eight bytes of its manifest's SHA-256.
	ID uint64

	// opener is nil unless the backup is encrypted and unlocked. openGroup is nil unless the backup was made by
	// [Assemble].
	opener    Opener
	openGroup func(afloat.GroupID) (io.ReadCloser, error)
}

// Assemble returns a backup that has no folder, and whose groups are read through openGroup. name replaces its path in
// messages.
func Assemble(m Manifest, name string, id uint64, openGroup func(afloat.GroupID) (io.ReadCloser, error)) *Backup {
	return &Backup{Manifest: m, Path: name, ID: id, openGroup: openGroup}
}

// Open reads the manifest of a backup. path is the backup's own folder, or a folder of backups, of which Open takes the
// latest. If the backup is encrypted, the error matches [ErrNeedsKey]: use [Inspect] and [Backup.Unlock].
func Open(path string) (*Backup, error) {
	b, err := Inspect(path)
	if err == nil {
		err = b.Unlock(nil)
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Inspect is like [Open], but also accepts an encrypted backup. Until it is unlocked, such a backup shows no directory
// and no groups, and can only be checked.
func Inspect(path string) (*Backup, error) {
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
	if b.Format != format && b.Format != sealedFormat {
		return nil, fmt.Errorf("the backup in %s has format %d, and this build reads none above %d", b.Path, b.Format, sealedFormat)
	}
	b.ID = idOf(data)
	return b, nil
}

// sumLine returns the line that sha256sum prints for the manifest.
func sumLine(manifest []byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(manifest), manifestFile)
}

func idOf(manifest []byte) uint64 {
	sum := sha256.Sum256(manifest)
	return binary.BigEndian.Uint64(sum[:])
}

// backupName matches the whole name that [Draft.Finish] gives a backup, and so no copy that an operator has named.
var backupName = regexp.MustCompile(`^backup-(\d{6,18})-\d{8}T\d{6}Z$`)

// lastIn returns the name and number of a folder's last backup, or "" and 0. Backups are ordered by their numbers, since a clock may be wrong.
func lastIn(folder string) (name string, number int, err error) {
	entries, err := os.ReadDir(folder)
	for _, e := range entries {
		if match := backupName.FindStringSubmatch(e.Name()); match != nil {
			if n, _ := strconv.Atoi(match[1]); n > number {
				name, number = e.Name(), n
			}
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
	if b.openGroup != nil {
		return b.openGroup(group)
	}
	return b.openFile(groupFile(b.Path, group))
}

// Check reads every file, and verifies it against the manifest. An encrypted backup can be checked without a key. If it
// is unlocked, its decrypted contents are verified too.
func (b *Backup) Check(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(max(8, runtime.GOMAXPROCS(0)))
	for _, file := range b.Sealed {
		all.Go(func() error { return file.check(ctx, b.Path) })
	}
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

// discardUntil is an io.Writer that discards its input, and fails once the function returns an error.
type discardUntil func() error

func (failure discardUntil) Write(p []byte) (int, error) { return len(p), failure() }

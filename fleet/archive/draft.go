package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
)

const draftPrefix = ".unfinished-backup-"

var draftName = regexp.MustCompile(`^` + regexp.QuoteMeta(draftPrefix) + `\d+$`)

// Draft is a backup that is being written. WriteGroup may be called for several groups at once.
type Draft struct {
	folder string
	work   *disk.Draft
	// earlier has the paths of the unfinished backups that existed when this one began.
	earlier []string

	// sealer is nil unless the backup is encrypted. sealed has the encrypted files that are written so far, by name.
	sealer Sealer
	mu     sync.Mutex
	sealed map[string]SealedFile
}

// Begin starts a backup in a folder of backups, and creates that folder if necessary. It refuses if the latest backup
// there is of another cluster. A restore takes the latest backup, so a test restore, or a cluster that was bootstrapped
// by mistake, must not add its own.
func Begin(folder string, cluster afloat.ClusterID) (*Draft, error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(folder, sumFile)); err == nil {
		return nil, fmt.Errorf("%s is itself a backup; name the folder above it", folder)
	}
	// Ignore an error here, since a damaged backup must not prevent the next one.
	if last, err := Inspect(folder); err == nil && last.ClusterID != cluster {
		return nil, fmt.Errorf("%s has backups of cluster %s, and this is cluster %s; choose another folder", folder, last.ClusterID, cluster)
	}
	work, err := disk.NewDraft(folder, draftPrefix)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(folder)
	if err != nil {
		work.Close()
		return nil, err
	}
	d := &Draft{folder: folder, work: work}
	for _, e := range entries {
		if draftName.MatchString(e.Name()) && e.Name() != filepath.Base(work.Path) {
			d.earlier = append(d.earlier, filepath.Join(folder, e.Name()))
		}
	}
	return d, nil
}

// WriteGroup durably writes the file of a group, in place of any earlier attempt.
func (d *Draft) WriteGroup(group afloat.GroupID, write func(io.Writer) error) error {
	return d.writeSealed(groupFile(d.work.Path, group), write)
}

// LinkGroup hard-links path, which must be on the same file system, as a group's file. The backup must not be
// encrypted.
func (d *Draft) LinkGroup(group afloat.GroupID, path string) error {
	return os.Link(path, groupFile(d.work.Path, group))
}

// WriteSynced writes data to a new file, and syncs it in small steps, so that it does not stall a host that shares the
// disk.
func WriteSynced(f *os.File, data []byte) error {
	w := &syncingFile{file: f}
	for step := range slices.Chunk(data, syncBytes) {
		if _, err := w.Write(step); err != nil {
			return err
		}
	}
	return f.Sync()
}

func writeFile(path string, write func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = write(&syncingFile{file: f}); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// syncBytes is how much of a file may be unsynced. One sync of a whole group would stall any host that shares the disk.
const syncBytes = 1 << 20

type syncingFile struct {
	file     *os.File
	unsynced int
}

func (s *syncingFile) Write(p []byte) (int, error) {
	n, err := s.file.Write(p)
	if s.unsynced += n; err == nil && s.unsynced >= syncBytes {
		s.unsynced, err = 0, s.file.Sync()
	}
	return n, err
}

// Finish writes the manifest, and gives the backup its final name. It then deletes the unfinished backups that began
// before this one.
func (d *Draft) Finish(m Manifest) (*Backup, error) {
	m.Format = format
	public, err := d.publish(m)
	if err != nil {
		return nil, err
	}
	data, err := json.MarshalIndent(public, "", " ")
	if err != nil {
		return nil, err
	}
	for name, content := range map[string][]byte{manifestFile: data, sumFile: sumLine(data)} {
		if err := writeFile(filepath.Join(d.work.Path, name), func(w io.Writer) error { _, err := w.Write(content); return err }); err != nil {
			return nil, err
		}
	}
	_, last, err := lastIn(d.folder)
	if err == nil {
		err = disk.OS().SyncDir(d.work.Path)
	}
	if err != nil {
		return nil, err
	}
	path := filepath.Join(d.folder, fmt.Sprintf("backup-%06d-%s", last+1, m.Began.UTC().Format("20060102T150405Z")))
	if err := os.Rename(d.work.Path, path); err != nil {
		return nil, err
	}
	if err := disk.OS().SyncDir(d.folder); err != nil {
		return nil, err
	}
	for _, earlier := range d.earlier {
		// Rename the draft before deleting it. A run that is still writing it then fails, and cannot finish a backup
		// that has lost files.
		if doomed := earlier + "0"; os.Rename(earlier, doomed) == nil {
			_ = os.RemoveAll(doomed) // The next backup tries again.
		}
	}
	m.Keys = public.Keys
	return &Backup{Manifest: m, Path: path, ID: idOf(data)}, nil
}

// Discard deletes the draft. After Finish it only releases the draft's lock.
func (d *Draft) Discard() { d.work.Close() }

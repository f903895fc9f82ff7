package afloat

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
)

// Init leaves a note beside the anchor, so that a later call can tell a lost disk from a new host. Hosts of several
// clusters may share that folder, and an empty store knows no cluster id. So the note is named after the machine and
// the store's folder.

// founderNote returns the note's path, and the disk that it is on.
func (h *Host) founderNote() (disk.FS, string) {
	machine, _ := os.Hostname()
	dir, _ := filepath.Abs(h.config.Dir)
	sum := sha256.Sum256([]byte(machine + "\x00" + dir))
	return cmp.Or(h.config.FS, disk.OS()), filepath.Join(h.config.AnchorDir, fmt.Sprintf("host-%d-%x.init", h.ID(), sum[:8]))
}

// leaveFounderNote writes the note if the host is in a cluster. A failure is only logged, since the cluster stands.
func (h *Host) leaveFounderNote() {
	if h.config.AnchorDir == "" || h.ClusterID() == 0 {
		return
	}
	fsys, path := h.founderNote()
	if err := disk.ReplaceFile(fsys, path, []byte(h.ClusterID().String()+"\n")); err != nil {
		h.config.Logger.Warn("the anchor will not stop a second Init if this disk is lost", "err", err)
	}
}

// checkFounderNote fails if the store is empty, and the note shows that its folder has been in a cluster.
func (h *Host) checkFounderNote() error {
	if h.config.AnchorDir == "" {
		return nil
	}
	fsys, path := h.founderNote()
	if _, err := disk.ReadFile(fsys, path); errors.Is(err, fs.ErrNotExist) || h.ClusterID() != 0 {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the anchor's folder: %w", err)
	}
	return fmt.Errorf("%w: the host's folder is empty, but its anchor shows that it has been in a cluster. "+
		"Mount its volume, or delete %s if that cluster is gone for good", ErrExists, path)
}

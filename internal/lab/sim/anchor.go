package sim

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/afloat-raft/afloat/disk"
)

const anchorDir = "/anchor"

// makeAnchorDisk gives a machine the disk for its anchor, which is never restored. A process can die at any operation
// on that disk.
func (h *host) makeAnchorDisk() {
	h.anchor = disk.NewSim(h.world.seed)
	if err := h.anchor.MkdirAll(anchorDir); err != nil {
		h.world.fail("make the anchor's folder: %v", err)
	}
	h.anchor.SetFault(h.onOp)
}

func (h *host) anchorDir() string {
	if h.world.Anchored {
		return anchorDir
	}
	return ""
}

// giveUpAnchor does what the refusal tells an operator to do when a store was copied to another machine without its
// anchor: it makes an empty file in place of the missing one.
func (h *host) giveUpAnchor(refusal error) {
	var missing *fs.PathError
	if !errors.As(refusal, &missing) || disk.ReplaceFile(h.anchor, missing.Path, nil) != nil && !h.dying {
		h.world.fail("host %d cannot do without its anchor: %v", h.id, refusal)
	}
}

// revokeAcceptance deletes the anchor's record of the host's accepted store. An operator does that after accepting the
// wrong store, once that store is stopped, and so gives up all that it wrote.
func (h *host) revokeAcceptance(cluster uint64) {
	if !h.world.Anchored {
		return
	}
	if err := errors.Join(h.anchor.Remove(fmt.Sprintf("%s/host-%d-%016x.store", anchorDir, h.id, cluster)), h.anchor.SyncDir(anchorDir)); err != nil {
		h.world.fail("the anchor of host %d names no accepted store: %v", h.id, err)
	}
}

package sim

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/afloat-raft/afloat/disk"
)

const anchorDir = "/anchor"

// makeAnchorDisk gives a machine the device that no restore puts back. A process can die at any of its operations.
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

// giveUpAnchor does what a refusal tells the operator of a copy on another machine: it makes an empty file for the missing one.
func (h *host) giveUpAnchor(refusal error) {
	var missing *fs.PathError
	if !errors.As(refusal, &missing) || disk.ReplaceFile(h.anchor, missing.Path, nil) != nil && !h.dying {
		h.world.fail("host %d cannot do without its anchor: %v", h.id, refusal)
	}
}

// revokeAcceptance is the step of an operator who has accepted the wrong store of a host, which is stopped now, and gives up all that it wrote.
func (h *host) revokeAcceptance(cluster uint64) {
	if !h.world.Anchored {
		return
	}
	if err := errors.Join(h.anchor.Remove(fmt.Sprintf("%s/host-%d-%016x.store", anchorDir, h.id, cluster)), h.anchor.SyncDir(anchorDir)); err != nil {
		h.world.fail("the anchor of host %d names no accepted store: %v", h.id, err)
	}
}

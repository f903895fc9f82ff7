package sim

import (
	"errors"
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

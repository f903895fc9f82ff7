package freshness

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A store detects an old disk by a watermark file in memory, which records how far the disk was synced. But if a
// virtual machine is restored together with its memory, that file matches the old disk. Two files beside it reveal such
// a restore, even if the process restarts before anyone has noticed.
const (
	// TalliesSuffix ends the name of the file with the transport's counters, which the peers check for having gone back.
	TalliesSuffix, talliesMagic = ".tallies", "AFLOATT1"
	// VMSuffix ends the name of the file with the hypervisor's generation number, which each restore changes.
	VMSuffix, vmMagic = ".vm", "AFLOATG1"
)

// disownedName is an empty file in the store's folder. It says that the machine was found to have been restored
// together with its memory. An invalidated watermark says the same, but does not outlast a reboot.
const disownedName = "DISOWNED"

// ErrClosed says that the store is closed, or is stopping because its machine was restored together with its memory.
var ErrClosed = errors.New("the store is closed")

// companion is one of the two files beside the watermark that reveal the restore of a virtual machine with its memory.
// It is guarded by MarkFile.mu.
type companion struct {
	suffix  string
	file    disk.File // nil until it is written
	content []byte    // what the file should hold, or nil
}

func (f *MarkFile) companions() [2]*companion { return [...]*companion{&f.tallies, &f.vm} }

// writeCompanion overwrites the file in place. If a kill tears the write, the content's checksum shows that.
func (f *MarkFile) writeCompanion(c *companion) error {
	if c.file == nil {
		file, err := f.Folder.Open(f.nameWith(c.suffix), true)
		if err != nil {
			return err
		}
		c.file = file
	}
	_, err := c.file.WriteAt(c.content, 0)
	return err
}

// abandon empties and closes the file, so that it cannot come back with content that is out of date.
func (c *companion) abandon() {
	if c.file != nil {
		_ = errors.Join(c.file.Truncate(0), c.file.Close()) // the file is deleted already, or is about to be
		c.file = nil
	}
}

// renewCompanions rewrites the files with the transport's counters and the hypervisor's generation, if they have been
// deleted. The caller holds mu.
func (f *MarkFile) renewCompanions() {
	for _, c := range f.companions() {
		if c.file != nil {
			if links, err := c.file.Links(); err == nil && links == 0 {
				c.abandon()
			}
		}
		if c.file == nil && c.content != nil && f.writeCompanion(c) != nil {
			c.abandon() // the next Renew tries again
		}
	}
}

// RecallTallies reads the transport's counters for LoadTallies. A start calls it after any DropTallies.
func (f *MarkFile) RecallTallies() error {
	b, err := folder.ReadFile(f.Folder, f.nameWith(TalliesSuffix))
	if err != nil {
		return fmt.Errorf("read the transport's counters: %w", err)
	}
	in := field.NewReader(b)
	f.sealed = in.Bytes()
	return nil
}

// LoadTallies returns what SaveTallies has last saved since the machine's boot, or nil.
func (f *MarkFile) LoadTallies() []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	content, _ := record.Unseal(f.sealed, talliesMagic) // If they are torn, the transport starts counting afresh.
	return bytes.Clone(content)
}

// SaveTallies writes the transport's counters to the runtime folder, if there is one. It returns [ErrClosed] after Void
// or Close.
func (f *MarkFile) SaveTallies(content []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Folder == nil {
		return nil
	} else if f.voided || f.closed {
		return ErrClosed
	}
	f.sealed = record.Seal(append(append(f.sealed[:0], talliesMagic...), content...))
	f.tallies.content = field.AppendBytes(f.tallies.content[:0], f.sealed)
	return f.writeCompanion(&f.tallies)
}

// DropTallies deletes the transport's counters, which a restore may have set back. The peers would stop every later
// process that continued from those values.
func (f *MarkFile) DropTallies() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Folder == nil || f.closed {
		return nil
	}
	f.tallies.abandon()
	f.sealed = nil
	return f.remove(TalliesSuffix)
}

func (f *MarkFile) disownedPath() string { return filepath.Join(f.owner.Dir, disownedName) }

// RecordVoiding durably creates the file DISOWNED if Void has reported that the machine was restored with its memory.
// The store calls it as it closes, since Void must not wait for the disk.
func (f *MarkFile) RecordVoiding() error {
	f.mu.Lock()
	voided := f.voided
	f.mu.Unlock()
	if !voided {
		return nil
	}
	return disk.ReplaceFile(f.owner.FS, f.disownedPath(), nil)
}

// MemoryWasRestored reports whether the machine was restored together with its memory: the last process has left the
// file DISOWNED, or the hypervisor's generation has changed since the last start. vmGeneration returns that number, and
// is nil if there is no such hypervisor.
func (f *MarkFile) MemoryWasRestored(vmGeneration func() uint64) (bool, error) {
	_, err := disk.ReadFile(f.owner.FS, f.disownedPath())
	disowned := err == nil
	if ignoreAbsent(err) != nil || vmGeneration == nil {
		return disowned, ignoreAbsent(err)
	}
	f.vmGeneration, f.hasVMGeneration = vmGeneration(), true
	b, err := folder.ReadFile(f.Folder, f.nameWith(VMSuffix))
	if err != nil {
		return false, fmt.Errorf("read the machine's last generation: %w", err)
	}
	last, ok := record.DecodeNumbers(b, vmMagic, 1)
	return disowned || ok && last[0] != f.vmGeneration, nil
}

// VMGeneration returns the hypervisor's generation as MemoryWasRestored has seen it.
func (f *MarkFile) VMGeneration() uint64 { return f.vmGeneration }

// KeepCompanions replaces the evidence that the machine was restored with the hypervisor's generation at this start. So
// it must come after the replicas are durably marked as possibly out of date. It must also come before Keep, so that no
// new watermark is without its generation.
func (f *MarkFile) KeepCompanions(memoryRestored bool) error {
	if memoryRestored {
		if err := ignoreAbsent(f.owner.FS.Remove(f.disownedPath())); err != nil {
			return err
		}
		if err := f.DropTallies(); err != nil {
			return fmt.Errorf("%w; the runtime folder must be writable", err)
		}
	}
	if f.Folder == nil || !f.hasVMGeneration {
		return nil
	}
	f.vm.content = record.AppendNumbers(nil, vmMagic, f.vmGeneration)
	if err := f.writeCompanion(&f.vm); err != nil {
		return fmt.Errorf("write the machine's generation: %w; the runtime folder must be writable", err)
	}
	return nil
}

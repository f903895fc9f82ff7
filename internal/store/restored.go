package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/field"
	"github.com/afloat-raft/afloat/internal/store/folder"
	"github.com/afloat-raft/afloat/internal/store/record"
)

// A machine that is put back together with its memory has a mark that matches its disk. Two files beside the mark give it away,
// even if its process restarts first. One has the transport's tallies, which the peers check. The other has the hypervisor's generation.
const (
	talliesSuffix, talliesMagic = ".tallies", "AFLOATT1"
	vmSuffix, vmMagic           = ".vm", "AFLOATG1"
)

// disownedName is an empty file in the store's folder. It says what a voided mark does, and outlasts a reboot.
const disownedName = "DISOWNED"

var errNewGeneration = errors.New("the hypervisor says that this machine was put back together with its memory")

// companion is a file beside the mark. It is guarded by markFile.mu.
type companion struct {
	suffix  string
	file    disk.File // nil until it is written
	content []byte    // what the file should hold, or nil
}

func (s *Store) companionName(suffix string) string {
	return companionName(s.options.Host, s.ID(), suffix)
}

func companionName(host backend.HostID, store uint64, suffix string) string {
	return strings.TrimSuffix(markName(host, store), folder.MarkSuffix) + suffix
}

// writeCompanion overwrites the file in place. Its checksum exposes a write that a kill has torn.
func (s *Store) writeCompanion(c *companion) error {
	if c.file == nil {
		file, err := s.runtime.Open(s.companionName(c.suffix), true)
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

// renewCompanions writes each companion again whose file is gone. The caller holds markFile.mu.
func (s *Store) renewCompanions() {
	for _, c := range s.mark.companions() {
		if c.file != nil {
			if links, err := c.file.Links(); err == nil && links == 0 {
				c.abandon()
			}
		}
		if c.file == nil && c.content != nil && s.writeCompanion(c) != nil {
			c.abandon() // the next step of upkeep tries again
		}
	}
}

func (s *Store) removeCompanion(suffix string) error {
	if err := s.runtime.Remove(s.companionName(suffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// LoadTallies returns what [Store.SaveTallies] last saved since the machine's boot, or nil.
func (s *Store) LoadTallies() []byte {
	s.mark.mu.Lock()
	defer s.mark.mu.Unlock()
	b, _ := folder.ReadFile(s.runtime, s.companionName(talliesSuffix)) // without them, the transport begins a new lineage
	in := field.NewReader(b)
	content, _ := record.Unseal(in.Bytes(), talliesMagic)
	return content
}

// SaveTallies keeps the transport's tallies beside the mark. Where no mark is kept, it does nothing.
func (s *Store) SaveTallies(content []byte) error {
	f := &s.mark
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.runtime == nil {
		return nil
	} else if f.voided || f.closed {
		return ErrClosed
	}
	f.sealed = record.Seal(append(append(f.sealed[:0], talliesMagic...), content...))
	f.tallies.content = field.AppendBytes(f.tallies.content[:0], f.sealed)
	return s.writeCompanion(&f.tallies)
}

// dropTallies follows the voiding of the mark. The peers would stop every later process that went on with these tallies.
func (s *Store) dropTallies() error {
	s.mark.mu.Lock()
	defer s.mark.mu.Unlock()
	if s.runtime == nil || s.mark.closed {
		return nil
	}
	s.mark.tallies.abandon()
	return s.removeCompanion(talliesSuffix)
}

func (s *Store) disownedPath() string { return filepath.Join(s.options.Dir, disownedName) }

// recordDisowning is left to Close, since Disown must not wait for the disk.
func (s *Store) recordDisowning() error {
	if !s.caught.Load() {
		return nil
	}
	return disk.ReplaceFile(s.fs, s.disownedPath(), nil)
}

// checkGeneration disowns a start whose machine has been put back since the last start.
func (s *Store) checkGeneration() error {
	_, err := disk.ReadFile(s.fs, s.disownedPath())
	if s.disowned = s.disowned || err == nil; ignoreAbsent(err) != nil {
		return err
	}
	if s.options.VMGeneration == nil {
		return nil
	}
	s.vmGeneration = s.options.VMGeneration()
	b, err := folder.ReadFile(s.runtime, s.companionName(vmSuffix))
	if err != nil {
		return fmt.Errorf("read the machine's last generation: %w", err)
	}
	if last, ok := record.DecodeNumbers(b, vmMagic, 1); ok && last[0] != s.vmGeneration {
		s.disowned = true
	}
	return nil
}

// keepCompanions prepares the files for this start's mark. It comes after the standings are durably
// lowered, since it destroys the evidence for that; and before the mark, so that no new mark lacks its generation.
func (s *Store) keepCompanions() error {
	if s.disowned {
		if err := ignoreAbsent(s.fs.Remove(s.disownedPath())); err != nil {
			return err
		}
		if err := s.dropTallies(); err != nil {
			return fmt.Errorf("%w; the runtime folder must be writable", err)
		}
	}
	if s.runtime == nil || s.options.VMGeneration == nil {
		return nil
	}
	s.mark.vm.content = record.AppendNumbers(nil, vmMagic, s.vmGeneration)
	if err := s.writeCompanion(&s.mark.vm); err != nil {
		return fmt.Errorf("write the machine's generation: %w; the runtime folder must be writable", err)
	}
	return nil
}

// PutBack reports whether the hypervisor or the anchor shows that the machine may have been put back since the store was opened,
// and then stops the store. Without an anchor, it only reads one word of memory until then.
func (s *Store) PutBack() bool {
	if s.options.VMGeneration == nil || s.options.VMGeneration() == s.vmGeneration {
		return s.checkAnchor() != nil
	}
	s.Disown(errNewGeneration)
	return true
}

package faulty

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const sectorBytes = 512

// Loss counts the changes that a power cut has undone.
type Loss struct{ Writes, TornWrites, Names int }

// Flush makes all that a stopped host wrote durable, as time would. It must come
// before anything else changes the store.
func (p Panel) Flush() error { return os.RemoveAll(p.path("undo")) }

// CutPower undoes changes that a stopped host made to its store and did not sync. Half of the time it undoes all of
// them, and otherwise any subset that the contract of package disk allows.
func (p Panel) CutPower(store string, random *rand.Rand) (Loss, error) {
	c := powerCut{panel: p, random: random, total: random.IntN(2) == 0}
	// WalkDir visits a folder before it lists it, so the files that undoNames restores there are visited too.
	err := filepath.WalkDir(store, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case path == store && errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case entry.IsDir():
			return c.undoNames(path)
		}
		return c.undoEdits(path)
	})
	return c.Loss, errors.Join(err, p.Flush())
}

type powerCut struct {
	Loss
	panel  Panel
	random *rand.Rand
	total  bool
}

// undoNames undoes a folder's unsynced changes of names, from the last to the first. If a change survives, so do the
// earlier changes of the same names.
func (c *powerCut) undoNames(dir string) error {
	log, _ := os.ReadFile(filepath.Join(c.panel.namesOf(dir), "log"))
	settled := map[string]bool{}
	for _, line := range slices.Backward(bytes.Split(log, []byte("\n"))) {
		var change []formerName
		if json.Unmarshal(line, &change) != nil {
			continue
		}
		keep := !c.total && c.random.IntN(2) == 0 || slices.ContainsFunc(change, func(n formerName) bool { return settled[n.Path] })
		for _, name := range change {
			if settled[name.Path] = keep; keep {
				continue
			}
			c.Names++
			if err := name.restore(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n formerName) restore() error {
	if n.Folder {
		return os.MkdirAll(n.Path, 0o700)
	}
	if err := os.RemoveAll(n.Path); err != nil || n.Kept == "" {
		return err
	}
	return os.Link(n.Kept, n.Path)
}

// undoEdits takes a file back to some moment since its last sync, and may then
// lose sectors of the writes before that moment.
func (c *powerCut) undoEdits(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	log, _ := os.ReadFile(c.panel.editsOf(info))
	edits, _ := readEdits(bytes.NewReader(log))
	if len(edits) == 0 {
		return nil
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	kept := 0
	if !c.total {
		kept = c.random.IntN(len(edits) + 1)
	}
	for _, e := range slices.Backward(edits[kept:]) {
		c.Writes++
		_, err := f.WriteAt(e.replaced, e.Offset)
		if err := errors.Join(err, f.Truncate(e.FormerSize)); err != nil {
			return err
		}
	}
	// The record of edits is deleted, so that they are not undone again through a second hard link of the file.
	return errors.Join(c.tear(f, edits[:kept]), os.Remove(c.panel.editsOf(info)))
}

// tear reverts random sectors of the edits. A sector that keeps a write also keeps the earlier writes to it.
func (c *powerCut) tear(f *os.File, edits []edit) error {
	settled := map[int64]bool{}
	for _, e := range slices.Backward(edits) {
		if e.Truncation {
			break
		}
		former, torn := append(e.replaced, make([]byte, e.Length-e.Replaced)...), 0
		for from, end := e.Offset, e.Offset+e.Length; from < end; {
			sector := from / sectorBytes
			to := min(end, (sector+1)*sectorBytes)
			if settled[sector] = settled[sector] || c.random.IntN(4) > 0; !settled[sector] {
				if _, err := f.WriteAt(former[from-e.Offset:to-e.Offset], from); err != nil {
					return err
				}
				torn = 1
			}
			from = to
		}
		c.TornWrites += torn
	}
	return nil
}

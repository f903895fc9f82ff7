package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/afloat-raft/afloat/disk"
)

// Only the manifest says which blob files an sstable refers to, and a value in a blob file does not name its group.
// Without the manifest, one group's entries could not be told from another's, so the manifest has a spare copy too.
// Only the salvage of a damaged backend reads that copy, as a hint of where to look.
//
// It is named like the spare copy of an sstable. No sstable has a manifest's number, so every build's Open removes it
// along with the other copies that have no sstable.

const (
	manifestPrefix = "MANIFEST-"
	// These are the prefixes of Pebble's two marker files. The rest of such a name is a count, a dot and the value.
	manifestMarker, formatMarker = "marker.manifest.", "marker.format-version."
)

// duplicateOfManifest returns the path of a file's spare copy, if the file is a manifest.
func duplicateOfManifest(path string) (duplicate string, ok bool) {
	number, ok := strings.CutPrefix(filepath.Base(path), manifestPrefix)
	if !ok {
		return "", false
	}
	return duplicateOf(filepath.Join(filepath.Dir(path), number)), true
}

// duplicateManifest brings the file's spare copy up to date, if this is a manifest, and if it can. It does not sync the
// copy.
func (f *file) duplicateManifest() {
	fsys := f.files
	path, ok := duplicateOfManifest(f.Name)
	if !ok {
		return
	}
	content := fsys.copies.all()[f.Name]
	if !fsys.hasRoomForDuplicate(len(content)) {
		return
	}
	to, err := fsys.FS.Edit(path)
	if errors.Is(err, fs.ErrNotExist) {
		f.duplicated = 0
		to, err = fsys.FS.Create(path)
	}
	if err != nil {
		return
	}
	if _, err := to.WriteAt(content[f.duplicated:], int64(f.duplicated)); err == nil {
		f.duplicated = len(content)
	}
	_ = to.Close()
}

// dropDuplicateOfManifest removes the manifest's spare copy, if the manifest on the device matches what was written.
func (fsys *files) dropDuplicateOfManifest() {
	for path, written := range fsys.copies.all() {
		duplicate, ok := duplicateOfManifest(path)
		if !ok {
			continue
		}
		if f, err := fsys.FS.Open(path); err == nil && errors.Join(f.Evict(), f.Close()) == nil {
			if found, _ := disk.ReadFile(fsys.FS, path); bytes.HasPrefix(found, written) { // An unread manifest keeps its duplicate.
				_ = fsys.FS.Remove(duplicate) // if this fails, the duplicate is removed with the manifest
			}
		}
	}
}

// standInForManifest gives Pebble substitutes for lost marker files. It also substitutes the manifest's duplicate, if
// that has more readable records than the manifest.
func (v *salvager) standInForManifest(list []disk.Info) {
	dir, manifest, marked := v.files.Dir, "", false
	for _, info := range list { // by name, so the markers come last
		if isMarker := strings.HasPrefix(info.Name, manifestMarker); isMarker || strings.HasPrefix(info.Name, manifestPrefix) {
			manifest, marked = info.Name[strings.LastIndex(info.Name, ".")+1:], isMarker
		}
	}
	path := filepath.Join(dir, manifest)
	duplicatePath, ok := duplicateOfManifest(path)
	if !ok {
		return
	}
	if !marked {
		v.view.standIns[filepath.Join(dir, manifestMarker+"000001."+manifest)] = memoryFile{}
	}
	if !slices.ContainsFunc(list, func(f disk.Info) bool { return strings.HasPrefix(f.Name, formatMarker) }) {
		v.view.standIns[filepath.Join(dir, fmt.Sprint(formatMarker, "000001.", pebble.FormatValueSeparation.String()))] = memoryFile{}
	}
	original, _ := disk.ReadFile(v.options.FS, path)           // A file that cannot be read has no records.
	duplicate, _ := disk.ReadFile(v.options.FS, duplicatePath) // The same goes for the duplicate.
	for _, m := range v.files.mended[path] {
		if m.offset < int64(len(original)) {
			original[m.offset] = m.value
		}
	}
	if countRecords(duplicate) > countRecords(original) {
		v.view.standIns[path] = duplicate
		delete(v.files.mended, path)
	}
}

// countRecords returns how many records a manifest has before its end, or its first damage.
func countRecords(manifest []byte) (count int) {
	for records := record.NewReader(bytes.NewReader(manifest), 0); ; count++ {
		r, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, r)
		}
		if err != nil {
			return count
		}
	}
}

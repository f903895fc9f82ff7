package supervise

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/fleet"
)

// A host reports each release whose file has changed since it last ran, because a rollback would then start a different
// build. The release may have last run under an earlier supervisor. So a record beside the state file keeps the size
// and time of each release's file, as of when that release last came up.

// unknownSize is a size that no file has, so a file with this recorded size always counts as changed.
const unknownSize = -1

func (o *Options) recordOfFiles() string { return o.StateFile + ".programs" }

// recordedFiles reads the record of the releases' files. A missing or unreadable record is no error, since it must not
// keep a host from starting. But if the host has run before, as under a supervisor of version 0.0.5, every release's file
// then counts as possibly changed.
func (o *Options) recordedFiles() map[string]fleet.ProgramFile {
	var files map[string]fleet.ProgramFile
	if data, err := os.ReadFile(o.recordOfFiles()); err != nil || json.Unmarshal(data, &files) != nil || files == nil {
		files = map[string]fleet.ProgramFile{}
		if last, _ := Remembered(o.StateFile); last != "" {
			for _, r := range o.installation().Programs() {
				files[r.Name] = fleet.ProgramFile{Size: unknownSize}
			}
		}
	}
	return files
}

// noteFiles fills o.files from the record. For a release that has never run, it uses the file's current state.
func (o *Options) noteFiles() {
	recorded := o.recordedFiles()
	o.files = map[string]fleet.ProgramFile{}
	for _, r := range o.installation().Programs() {
		if whole, err := filepath.Abs(r.Path); err == nil && strings.ContainsRune(r.Path, filepath.Separator) { // the host may change its working folder
			r.Path = whole
		}
		file, hasRun := recorded[r.Name]
		if file.Path = r.Path; !hasRun {
			file = file.Now()
		}
		o.files[r.Name] = file
	}
}

// fileOf returns a release's file, even if that was put in the folder after the supervisor had started.
func (o *Options) fileOf(r Release) fleet.ProgramFile {
	if file, ok := o.files[r.Name]; ok {
		return file
	}
	return fleet.ProgramFile{Path: r.Path}
}

// rememberFile records the file of a release that has come up.
func (o *Options) rememberFile(r Release) error {
	files := o.recordedFiles()
	if files[r.Name] == o.files[r.Name] {
		return nil
	}
	files[r.Name] = o.files[r.Name]
	data, _ := json.Marshal(files) //nolint:errchkjson // plain values
	return disk.ReplaceFile(disk.OS(), o.recordOfFiles(), data)
}

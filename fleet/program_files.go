package fleet

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
)

// SupervisorFilesEnv has a JSON object with the [ProgramFile] of each of the supervisor's releases, as it was when
// that release was last started, or else when the supervisor was.
const SupervisorFilesEnv = "AFLOAT_RELEASE_FILES"

// ProgramFile is a program's file as it was at one time.
type ProgramFile struct {
	Path string `json:"path"`
	// Size and Modified are zero if there was nothing to run.
	Size     int64 `json:"size,omitempty"`
	Modified int64 `json:"modified_ns,omitempty"`
}

// Now looks at the file again.
func (f ProgramFile) Now() ProgramFile {
	now := ProgramFile{Path: f.Path}
	if found, err := exec.LookPath(f.Path); err == nil {
		if info, err := os.Stat(found); err == nil {
			now.Size, now.Modified = info.Size(), info.ModTime().UnixNano()
		}
	}
	return now
}

// inspect says which of the supervisor's releases it could not start now, and which have another file than when it last started them.
// Supervisors of 93481c62 name no files.
func (s *Supervisor) inspect() (missing, replaced []string) {
	if s == nil {
		return nil, nil
	}
	if os.Getppid() != s.parent {
		return slices.Clone(s.releases), nil
	}
	var files map[string]ProgramFile
	_ = json.Unmarshal([]byte(os.Getenv(SupervisorFilesEnv)), &files)
	for _, name := range sortedKeys(files) {
		if then, now := files[name], files[name].Now(); now.Size == 0 {
			missing = append(missing, name)
		} else if then.Size != 0 && now != then {
			replaced = append(replaced, name)
		}
	}
	return missing, replaced
}

// canStart reports whether a host can restart itself on a program.
func (r *Report) canStart(name string) bool {
	return slices.Contains(r.Installed, name) && !slices.Contains(r.Missing, name)
}

// mayStray reports whether a restart on a program that the host has run before may well start another build. That is so
// if its file has changed since, or if the name is that of what the host runs now, and its file has not.
func (r *Report) mayStray(former Goal) bool {
	return !r.runs(former) && r.canStart(former.name()) && slices.Contains(r.Replaced, former.name()) != (r.name() == former.name())
}

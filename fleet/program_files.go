package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
)

// SupervisorFilesEnv has a JSON object with the [ProgramFile] of each of the supervisor's releases, as it was when
// that release was last started, by this supervisor or an earlier one, or else when this supervisor was.
const SupervisorFilesEnv = "AFLOAT_RELEASE_FILES"

// ProgramFile is a program's file as it was at one time.
type ProgramFile struct {
	Path string `json:"path"`
	// Size and Modified are zero if there was nothing to run. Size is negative if the file is not known.
	Size     int64 `json:"size,omitempty"`
	Modified int64 `json:"modified_ns,omitempty"`
}

// Now returns the file's current state.
func (f ProgramFile) Now() ProgramFile {
	now := ProgramFile{Path: f.Path}
	if found, err := exec.LookPath(f.Path); err == nil {
		if info, err := os.Stat(found); err == nil {
			now.Size, now.Modified = info.Size(), info.ModTime().UnixNano()
		}
	}
	return now
}

func programFiles() (files map[string]ProgramFile) {
	_ = json.Unmarshal([]byte(os.Getenv(SupervisorFilesEnv)), &files) // It stays nil if there is none.
	return files
}

// inspect says which of the supervisor's releases it could not start now, and which have another file than when it last started them.
// Supervisors of 93481c62 name no files.
func (s *Supervisor) inspect() (missing, replaced []string) {
	if s == nil {
		return nil, nil
	}
	if os.Getppid() != s.parent {
		return slices.Clone(s.installed()), nil
	}
	files := programFiles()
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

// wouldStrayToo keeps a rollback from taking the whole fleet to a build that nobody has chosen. A changed file may still be the
// right build, so it is tried. But once one host has come up as another, no further host is restarted on such a file.
func (j *hostJob) wouldStrayToo() error {
	if j.course.action != actionBack || j.command != nil || !j.report.mayStray(j.goal) || !slices.Contains(j.report.Replaced, j.goal.name()) {
		return nil
	}
	j.absent.Lock()
	defer j.absent.Unlock()
	for _, id := range sortedKeys(j.absent.passedOver) {
		if err := j.absent.passedOver[id]; errors.Is(err, errOtherBuild) && !errors.Is(err, errLeftRunning) {
			return final(fmt.Errorf("host %d %w, and %w", j.id, errLeftRunning, err))
		}
	}
	return nil
}

var errLeftRunning = errors.New("is not restarted, since its old program's file has changed too")

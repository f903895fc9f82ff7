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

// inspect returns the supervisor's releases that it could not start now, and those whose files have changed since it
// last started them. A supervisor of version 0.0.5 does not report its files.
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

// mayStray reports whether restarting a host on the program former may start a different build than before. That is so
// if the program's file has changed since. If the host now runs another build under the same name, it is so if the file
// has not changed.
func (r *Report) mayStray(former Goal) bool {
	return !r.runs(former) && r.canStart(former.name()) && slices.Contains(r.Replaced, former.name()) != (r.name() == former.name())
}

// wouldStrayToo keeps a rollback from putting the whole fleet on a build that nobody chose. A changed file may still
// hold the right build, so it is tried. But once one host has come up as the wrong build, no other host is restarted on
// a changed file.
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

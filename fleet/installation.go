package fleet

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// Program is a file that a supervisor may start, and the name by which rollouts ask for it.
type Program struct{ Name, Path string }

// Installation says where a supervisor's programs are. The supervisor and its host both look there each time, so neither has to restart to see a change.
type Installation struct {
	Listed []Program `json:"listed"`
	// Folder, unless it is "", holds more programs, each under the name of its file.
	Folder string `json:"folder,omitempty"`
}

// ValidProgramName reports whether a name can pass through the supervisor's protocol and the fleet directory.
func ValidProgramName(name string) bool { return name != "" && !strings.ContainsAny(name, ", \t\r\n") }

// Programs returns the listed programs, whether or not their files exist, and then those in Folder, sorted by name.
// It skips files that are hidden or not executable, such as one that is still being copied.
func (in Installation) Programs() []Program {
	programs := slices.Clone(in.Listed)
	files, _ := os.ReadDir(in.Folder) // A folder that cannot be read has no programs.
	for _, file := range files {
		p := Program{file.Name(), filepath.Join(in.Folder, file.Name())}
		isListed := slices.ContainsFunc(in.Listed, func(listed Program) bool { return listed.Name == p.Name })
		if !isListed && ValidProgramName(p.Name) && !strings.HasPrefix(p.Name, ".") && p.canRun() {
			programs = append(programs, p)
		}
	}
	return programs
}

func (p Program) canRun() bool {
	_, err := exec.LookPath(p.Path)
	return err == nil
}

func (in Installation) names() (names []string) {
	for _, p := range in.Programs() {
		names = append(names, p.Name)
	}
	return names
}

// ownSupervisor returns the supervisor that restarts this host, or nil if the application has set its own
// [Options.Restart] and releases instead.
func (a *Agent) ownSupervisor() *Supervisor {
	if s := Supervised(); a.options.Restart != nil && slices.Equal(a.options.Releases, s.Releases()) {
		return s
	}
	return nil
}

// installed names the releases that the host's supervisor has, whether or not it could start them now: see [Report.Missing].
func (a *Agent) installed() []string {
	switch s := a.ownSupervisor(); {
	case a.options.Restart == nil:
		return nil
	case s == nil:
		return a.options.Releases
	default:
		return s.installed()
	}
}

// reportPrograms fills in which program the host runs, and which programs it could restart on.
func (a *Agent) reportPrograms(r *Report) {
	s := a.ownSupervisor()
	r.Installed, r.Orphaned = a.installed(), s != nil && s.gone()
	if a.options.Restart != nil {
		r.Missing, r.Replaced = Supervised().inspect()
	}
	if a.options.Restart != nil && (len(a.options.Releases) > 1 || s != nil && s.installation.Folder != "") {
		if r.Program = a.options.Running; r.Program == "" {
			r.Program = Supervised().running()
		}
	}
}

// orphanNotices names the hosts whose supervisor has died, so that nothing would start them again.
func (s *survey) orphanNotices() []string {
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return !s.reports[id].Orphaned })
	if len(hosts) == 0 {
		return nil
	}
	return []string{"the supervisor has died on " + listed("host", hosts) + ", so no rollout can restart the host; stop it, and start its supervisor again"}
}

package fleet

import (
	"os"
	"slices"

	"github.com/afloat-raft/afloat/internal/programfile"
)

// inspect says which of the supervisor's releases it could not start now, and which have another file than when it last started them.
// Supervisors of 93481c62 name no files.
func (s *Supervisor) inspect() (missing, replaced []string) {
	if s == nil {
		return nil, nil
	}
	if os.Getppid() != s.parent {
		return slices.Clone(s.releases), nil
	}
	files := programfile.FromEnv()
	for _, name := range sortedKeys(files) {
		if then, now := files[name], programfile.At(files[name].Path); now.Missing() {
			missing = append(missing, name)
		} else if !then.Missing() && now != then {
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

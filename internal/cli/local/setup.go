package local

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/cli/supervise"
)

// Old and New name the two releases that `make build` makes.
const Old, New = "v1", "v2"

// builds says what each release's program is called, and how it is built.
var builds = []struct{ release, file, tags string }{{Old, "afloat-v1", "afloat_v1"}, {New, "afloat", ""}}

const module = "github.com/afloat-raft/afloat"

const setupFile = "local.json"

// setup is how a cluster's hosts are started. It never changes.
type setup struct {
	Releases   []supervise.Release        `json:"releases"`
	Release    string                     `json:"born_on"`
	Founders   int                        `json:"founders"`
	Zones      int                        `json:"zones"`
	Ports      Ports                      `json:"ports"`
	HostArgs   []string                   `json:"host_args,omitempty"`
	ArgsByHost map[afloat.HostID][]string `json:"args_by_host,omitempty"`
	Env        []string                   `json:"env,omitempty"`
	Unmarked   string                     `json:"unmarked_writes,omitempty"`
}

func loadSetup(dir string) (s setup, err error) {
	b, err := os.ReadFile(filepath.Join(dir, setupFile))
	if err == nil {
		err = json.Unmarshal(b, &s)
	}
	if err != nil {
		return s, fmt.Errorf("%s holds no cluster; make one with `afloat local up`: %w", dir, err)
	}
	return s, nil
}

func (s setup) save(dir string) error {
	b, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return disk.ReplaceFile(disk.OS(), filepath.Join(dir, setupFile), append(b, '\n'))
}

func (s setup) program(release string) (string, error) {
	for _, r := range s.Releases {
		if r.Name == release {
			if _, err := exec.LookPath(r.Path); err != nil {
				return "", fmt.Errorf("release %s is not installed; `make build` makes both: %w", release, err)
			}
			return r.Path, nil
		}
	}
	return "", fmt.Errorf("there is no release %q; choose %s or %s", release, Old, New)
}

// FindReleases lists the running program as the release self, followed by the other release, whose program is expected
// in the same folder. Each of named replaces the release of the same name, or is added.
func FindReleases(self string, named ...supervise.Release) ([]supervise.Release, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	releases := []supervise.Release{{Name: self, Path: program}}
	for _, b := range builds {
		if b.release != self {
			releases = append(releases, supervise.Release{Name: b.release, Path: filepath.Join(filepath.Dir(program), b.file)})
		}
	}
	for _, r := range named {
		if r.Path, err = filepath.Abs(r.Path); err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(releases, func(have supervise.Release) bool { return have.Name == r.Name }); i >= 0 {
			releases[i] = r
		} else {
			releases = append(releases, r)
		}
	}
	return releases, nil
}

// FaultsTag is the build tag that gives a host the flag --faults.
const FaultsTag = "afloat_lab"

// ReleasesIn names the programs of both releases in dir, the old one first.
func ReleasesIn(dir string) []supervise.Release {
	var releases []supervise.Release
	for _, b := range builds {
		releases = append(releases, supervise.Release{Name: b.release, Path: filepath.Join(dir, b.file)})
	}
	return releases
}

// Build compiles both releases into dir, with any further build tags, for tests.
// The working folder must be inside the module.
func Build(ctx context.Context, dir string, tags ...string) ([]supervise.Release, error) {
	releases := ReleasesIn(dir)
	// The build is named as in the Makefile. Outside a git checkout the name is empty.
	commit, _ := exec.CommandContext(ctx, "git", "describe", "--always", "--dirty", "--abbrev=7", "--exclude=*").Output()
	linker := "-ldflags=-w -X " + module + "/internal/buildinfo.stamp=" + strings.TrimSpace(string(commit))
	for i, b := range builds {
		allTags := strings.Join(append([]string{b.tags}, tags...), ",")
		cmd := exec.CommandContext(ctx, "go", "build", "-tags", allTags, linker, "-o", releases[i].Path, module+"/cmd/afloat")
		cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
		if out, err := cmd.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("build release %s: %w\n%s", b.release, err, out)
		}
	}
	return releases, nil
}

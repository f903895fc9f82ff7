// Package supervise runs one host, and changes its release when the host asks.
//
// It owns the choice of release: it starts only programs that are installed, and remembers the last one that came up.
// It assumes that the host speaks the protocol of [fleet.Supervised], and that a release which cannot use a store
// refuses it without harm. It guarantees that at most one host runs at a time, and that it falls back to the previous
// release if a new one does not come up, or soon crashes. A host that dies is restarted on a release that can open its
// store, if one is installed.
package supervise

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/afloat-raft/afloat/fleet"
)

// Release is a program that was installed beforehand.
type Release = fleet.Program

// Options describe what to run. StateFile is required, and Releases or Folder.
type Options struct {
	// Releases are the programs that may be started. The first is used if StateFile names none.
	Releases []Release
	// Folder, if set, holds more releases. It is read whenever one is chosen: see [fleet.Installation].
	Folder string
	// Args are given to whichever release runs.
	Args []string
	// Prepare, if set, is called before each start of the host. Its error counts as the host's failure to start.
	// retired says that the host has refused to start because it is retired, and has not come up since.
	Prepare func(ctx context.Context, retired bool) (Additions, error)
	// Start names a release to begin with, in place of the remembered one.
	Start string
	// StateFile is where the name of the last release that came up is saved.
	StateFile string
	// PIDFile, if set, holds the host's process id.
	PIDFile string
	// Revive starts a host again after it has crashed or been killed.
	Revive bool
	// UpTimeout is how long a new release is on trial: by then it must have come up,
	// and not have crashed. The default is 2 minutes.
	UpTimeout time.Duration
	// StopTimeout is how long a host has to transfer its leaderships and exit before it is killed, also after it has
	// asked for a restart. The default is 1 minute.
	StopTimeout time.Duration
	Logger      *slog.Logger

	vmstat  string                       // replaces /proc/vmstat in tests
	failure string                       // set by Run: why the last failed release failed
	retired bool                         // set by Run, and passed to Prepare
	files   map[string]fleet.ProgramFile // each release's file, as of its last start; see programs.go
	guessed bool                         // set by Run: the release runs only because it is listed first, and none has come up yet
}

// Additions are extra environment variables for the host's process.
type Additions struct{ Env []string }

// A host that keeps crashing is restarted after a pause that doubles from minRevivePause to maxRevivePause.
const minRevivePause, maxRevivePause = 100 * time.Millisecond, 10 * time.Second

// Run supervises the host until it stops for good, or until ctx ends and it has drained.
func Run(ctx context.Context, o Options) error {
	o.UpTimeout = cmp.Or(o.UpTimeout, 2*time.Minute)
	o.StopTimeout = cmp.Or(o.StopTimeout, time.Minute)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.Folder != "" && !filepath.IsAbs(o.Folder) { // A path without a slash would be looked for on PATH.
		here, err := os.Getwd()
		if err != nil {
			return err
		}
		o.Folder = filepath.Join(here, o.Folder)
	}
	o.noteFiles()
	release, err := o.first()
	if err != nil {
		return err
	}
	remembered, _ := Remembered(o.StateFile) // first has already read the file without an error
	o.guessed = o.Start == "" && remembered == ""
	var fallback Release // set while release is on trial
	var failed string    // the release that has failed its trial or crashed, since the host last asked for a restart
	var crashed Release  // set from a crash on trial until some release has come up
	pause := minRevivePause
	for {
		began := time.Now()
		end := o.run(ctx, release, fallback != Release{}, failed)
		if end.cameUp {
			crashed = Release{}
		}
		o.retired = end.retired || o.retired && !end.cameUp
		if end.err == nil || !end.killed && end.next != (Release{}) {
			failed = ""
		} else if end.cameUp && !end.killed {
			failed, o.failure = release.Name, end.err.Error()
		}
		o.guessed = o.guessed && !end.cameUp && end.next == Release{}
		if end.cameUp && (end.err == nil || end.killed || end.stuck || time.Since(began) > o.UpTimeout) {
			fallback = Release{}
		}
		switch {
		case ctx.Err() != nil, end.killed && !o.Revive:
			return end.err
		case fallback != Release{}:
			o.Logger.Error("the release did not come up and stay up, so the last one returns",
				"release", release.Name, "last", fallback.Name, "err", end.err)
			if !end.killed { // a kill says nothing about the release
				failed, o.failure = release.Name, cmp.Or(end.said, fmt.Sprint(cmp.Or(end.err, errors.New("it exited before it was up"))))
			}
			if end.cameUp {
				crashed = release
			}
			release, fallback = fallback, Release{}
		case end.err == nil && end.again:
			o.Start = ""
			if release, err = o.first(); err != nil {
				return err
			}
		case !end.killed && end.next != Release{}: // even after a crash, or no host could leave a release that crashes while it stops
			release, fallback = end.next, release
		case end.unfit && !o.Revive && crashed != Release{}: // Restart the crashed release: only it can report the crash, which a rollout would otherwise take for a dead machine.
			release, crashed = crashed, Release{}
		case end.err == nil || !o.Revive:
			return end.err
		default:
			if time.Since(began) > maxRevivePause {
				pause = minRevivePause
			}
			o.Logger.Error("the host died, and will be started again", "after", pause, "err", end.err)
			select {
			case <-time.After(pause):
			case <-ctx.Done():
				return end.err
			}
			pause = min(2*pause, maxRevivePause)
			o.Start = ""
			release = o.revival(release, end)
		}
	}
}

// revival chooses the release on which to restart a host that has died. It picks a release that nobody chose only if
// the dead one reported that it cannot open the store. Any other failure, such as a port that is in use, must not
// upgrade a host.
func (o *Options) revival(died Release, end ending) Release {
	if all := o.installation().Programs(); end.unfit {
		at := slices.Index(all, died)
		for _, next := range slices.Concat(all[at+1:], all[:max(at, 0)]) {
			if o.fileOf(next).Now().Size != 0 {
				return next
			}
		}
		return died
	}
	if last, err := o.first(); err == nil && !end.cameUp {
		return last
	}
	return died
}

// first chooses the release to begin with.
func (o *Options) first() (Release, error) {
	all := o.installation().Programs()
	if len(all) == 0 {
		return Release{}, errors.New("no release is installed: name one, or put an executable file in the folder of releases")
	}
	remembered, err := Remembered(o.StateFile)
	if err != nil {
		return Release{}, err
	}
	name := cmp.Or(o.Start, remembered, all[0].Name)
	release, ok := o.installed(name)
	if !ok {
		return Release{}, fmt.Errorf("release %q is not installed, only %s: install it, or choose another", name, o.names())
	}
	return release, nil
}

func (o *Options) installation() fleet.Installation {
	return fleet.Installation{Listed: o.Releases, Folder: o.Folder}
}

func (o *Options) installed(name string) (Release, bool) {
	all := o.installation().Programs()
	i := slices.IndexFunc(all, func(r Release) bool { return r.Name == name })
	if i < 0 {
		return Release{}, false
	}
	return all[i], true
}

func (o *Options) names() string {
	var names []string
	for _, r := range o.installation().Programs() {
		names = append(names, r.Name)
	}
	return strings.Join(names, ",")
}

// Remembered returns the release that last came up under a state file, or "".
func Remembered(stateFile string) (string, error) {
	b, err := os.ReadFile(stateFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("read the last release: %w", err)
	}
	return strings.TrimSpace(string(b)), nil
}

// remember saves a release as the one to start next time. It is called only for a release that has come up, so a
// release that refused the store is never retried automatically.
func (o *Options) remember(r Release) error {
	if err := o.rememberFile(r); err != nil { // This comes first, since a state file without a record looks as if the record was lost.
		return err
	}
	if last, err := Remembered(o.StateFile); err == nil && last == r.Name {
		return nil
	}
	return writeLine(o.StateFile, r.Name)
}

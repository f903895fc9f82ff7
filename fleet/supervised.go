package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/afloat-raft/afloat"
)

// These constants are the protocol between a host and `afloat supervise`. [Supervisor] implements the host's side.
//
// The supervisor sets these environment variables. One of version 0.0.6 sets neither of the last two.
//
//   - SupervisorEnv has the names of the installed releases, separated by commas.
//   - SupervisorRunningEnv has the name under which the host was started.
//   - SupervisorFailedEnv names a release that failed to start, after which the supervisor started the previous one
//     again. It also names a release that crashed later, until the host asks for a restart.
//   - SupervisorFailureEnv has the failed release's error, or else how it ended.
//   - SupervisorGuessedEnv is "true" if nobody chose the running release, and no other has come up.
//   - SupervisorInstallationEnv has an [Installation], as JSON.
//
// The host writes these lines to a pipe, which is file descriptor 3.
//
//   - SupervisorUp says that the host serves.
//   - SupervisorNext, followed by a name, has that release started after the host has ended, unless it was killed.
//   - SupervisorAgain, before an exit with status 0, has the supervisor choose a release as it did when it began.
//   - SupervisorUnfit, before a failure, has the host restarted on the next release in the list.
//   - SupervisorRetired, before a failure, has the host's client port closed.
//   - SupervisorError, followed by a text, says why the host could not start.
const (
	SupervisorInstallationEnv = "AFLOAT_INSTALLATION"
	SupervisorGuessedEnv      = "AFLOAT_RELEASE_GUESSED"

	SupervisorRunningEnv = "AFLOAT_RUNNING_RELEASE"
	SupervisorFailedEnv  = "AFLOAT_FAILED_RELEASE"
	SupervisorFailureEnv = "AFLOAT_FAILURE"
	SupervisorError      = "error "
	SupervisorEnv        = "AFLOAT_RELEASES"
	SupervisorUp         = "up"
	SupervisorNext       = "next "
	SupervisorAgain      = "again"
	SupervisorUnfit      = "unfit"
	SupervisorRetired    = "retired"
	supervisorFD         = 3
)

// Supervisor is a host's connection to the `afloat supervise` process that started it. A nil Supervisor means that
// there is none.
type Supervisor struct {
	releases     []string     // the installed releases when this process started
	installation Installation // zero if the supervisor has not said
	pipe         *os.File
	parent       int // the supervisor's process id; a host whose supervisor has died has another parent
}

// Supervised returns this process's supervisor, or nil if it has none.
func Supervised() *Supervisor { return supervisor() }

var supervisor = sync.OnceValue(func() *Supervisor {
	names := os.Getenv(SupervisorEnv)
	if names == "" {
		return nil
	}
	syscall.CloseOnExec(supervisorFD)
	s := &Supervisor{releases: strings.Split(names, ","), pipe: os.NewFile(supervisorFD, "supervisor"), parent: os.Getppid()}
	_ = json.Unmarshal([]byte(os.Getenv(SupervisorInstallationEnv)), &s.installation) // It stays zero if there is none.
	return s
})

// Releases names the releases that were installed when this process started. A host that is given them as
// [Options.Releases] also sees later changes.
func (s *Supervisor) Releases() []string {
	if s == nil {
		return nil
	}
	return slices.Clone(s.releases)
}

// installed names the releases that the supervisor has now. Some of them may be unable to start: see inspect.
func (s *Supervisor) installed() []string {
	if in := s.installation; len(in.Listed) > 0 || in.Folder != "" {
		return in.names()
	}
	return s.releases
}

// Path returns the program of a release, or "" if the supervisor has not named one.
func (s *Supervisor) Path(release string) string {
	if s == nil {
		return ""
	}
	for _, p := range s.installation.Programs() {
		if p.Name == release {
			return p.Path
		}
	}
	return programFiles()[release].Path
}

// guessed reports whether nobody chose this release, so that it runs only because it is first in the supervisor's list.
func (s *Supervisor) guessed() bool { return s != nil && os.Getenv(SupervisorGuessedEnv) == "true" }

// Failed names the release that the supervisor last saw crash or fail to start, or returns "". Use it for
// [Options.Failed].
func (s *Supervisor) Failed() string {
	if s == nil {
		return ""
	}
	return os.Getenv(SupervisorFailedEnv)
}

// failure returns why a release has failed, if the supervisor has said that.
func (s *Supervisor) failure(release string) string {
	if release == "" || release != s.Failed() {
		return ""
	}
	return os.Getenv(SupervisorFailureEnv)
}

// running returns the name under which this process was started, or "" if the supervisor has not said.
func (s *Supervisor) running() string {
	if s == nil {
		return ""
	}
	return os.Getenv(SupervisorRunningEnv)
}

// Up reports that the host serves. A release that does not say so in time is
// replaced by the one that ran before it.
func (s *Supervisor) Up() error {
	if s == nil {
		return nil
	}
	return s.say(SupervisorUp)
}

// Again asks for a fresh start once this process has exited with status 0. Use it after [afloat.ErrFolderReplaced],
// since the volume that has come back may need another release.
func (s *Supervisor) Again() error {
	if s == nil {
		return errors.New("this host has no supervisor to start it again")
	}
	return s.say(SupervisorAgain)
}

// maxFailureBytes bounds the text of [SupervisorError].
const maxFailureBytes = 1 << 10

// NotStarted reports an error from [Start] to the supervisor, and returns that error. The supervisor passes it to the
// release that starts next, through which it reaches status and a rollout's controller.
//
// NotStarted also tells the supervisor if the host is retired, or if only another release can open the store. The
// latter happens when a volume returns from before the host's last change of release.
func (s *Supervisor) NotStarted(err error) error {
	if s != nil && err != nil {
		text := strings.Join(strings.Fields(strings.ReplaceAll(err.Error(), "\x00", " ")), " ")
		_ = s.say(SupervisorError + strings.ToValidUTF8(text[:min(len(text), maxFailureBytes)], "")) // The host's log has it too.
	}
	if s != nil && errors.Is(err, ErrRetired) {
		return errors.Join(err, s.say(SupervisorRetired))
	}
	if s != nil && (errors.Is(err, afloat.ErrUnknownBackend) || errors.Is(err, afloat.ErrStoreTooNew)) {
		return errors.Join(err, s.say(SupervisorUnfit))
	}
	return err
}

// ask tells the supervisor which release to start after this process exits.
func (s *Supervisor) ask(release string) error {
	switch {
	case s == nil:
		return fmt.Errorf("this host has no supervisor to start release %q: run it under `afloat supervise`, "+
			"or give the rollout a restart command", release)
	case !s.gone() && !slices.Contains(s.installed(), release):
		return fmt.Errorf("release %q is not installed on this host, only %s: add it to `afloat supervise`",
			release, strings.Join(s.installed(), " and "))
	}
	return s.say(SupervisorNext + release)
}

// Restart returns a function for [Options.Restart]. It asks for the release, and
// then calls stop, which should have the process drain, and exit with status 0.
func (s *Supervisor) Restart(stop func()) func(release string) error {
	return func(release string) error {
		err := s.ask(release)
		if err == nil {
			stop()
		}
		return err
	}
}

func (s *Supervisor) say(line string) error {
	if _, err := fmt.Fprintln(s.pipe, line); err != nil {
		return fmt.Errorf("the supervisor has gone, so restart this host by hand: %w", err)
	}
	return nil
}

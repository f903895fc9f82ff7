package e2e

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat/internal/cli/local"
)

// Status, errors and the manual name commands as remedies. These tests find every such mention, and run the command.

// remedy is one run of a command. In its line, $NAME stands for a path in the test's folder.
type remedy struct {
	line string
	// refusal, unless "", has words of the error with which the command must end, since the fleet has no need of it.
	refusal string
}

// remedies run in this order, on three hosts and a spare. Host 3 is stopped for the commands that begin with "store".
var remedies = []remedy{
	{"version", ""},
	{"status", ""},
	{"init --dry-run", ""},
	{"certs --dir $certs", ""},
	{"host accept --host 4 --yes", ""},
	{"host safe-to-stop --host 1", ""},
	{"host drain --host 1", ""},
	{"host undrain --host 1", ""},
	{"host vouch --host 1", ""},
	{"group list", ""},
	{"group add --total 3", ""},
	{"group add-replica --group 1 --host 4", ""},
	{"group remove-replica --group 1 --host 4", ""},
	{"group checksum --group 1", ""},
	{"group refill --group 1 --host 2", ""},
	{"group recover --group 1 --dead 2,3 --dry-run", "has a leader"},
	{"group reopen --all --dry-run", ""},
	{"repair --yes", ""},
	{"bench --for 1s --rate 100 --quiet --watch=false", ""},
	{"backup --to $backup", ""},
	{"replay --in $backup --old $program --new $program --min-commands 0", ""},
	{"restore --from $backup --yes", "empty"},
	{"storage backup --host 3 --out $host.backup", ""},
	{"archive check --from $archive", "archive"},
	{"archive forget", ""},
	{"promote --from $archive --dir $standby --yes", "archive"},
	{"fence --undo", ""},
	{"rollout restart --hosts 1", ""},
	{"rollout forward", ""},
	{"host end-probation --host 1 --yes", ""},
	{"rollout pause", ""},
	{"rollout status", ""},
	{"storage verify --host 1", ""},
	{"storage abort --host 1", ""},
	{"storage migrate --host 1 --to pebble", ""},
	{"rollout back", ""},
	{"store inspect --data $store", ""},
	{"store verify --data $store", ""},
	{"store export --data $store --out $host.export", ""},
	{"store new-cluster --in $host.export", ""},
	{"store import --data $store --host 3 --in $host.export", "store"},
	{"store discard --data $store --lose-writes", ""},
	{"store rollback --data $store --to flat", ""},
	{"rollout forward", ""},
	{"rollout rehearse", ""},
	{"rollout commit --yes --no-rehearsal", ""},
	{"storage drop --host 1", ""},
	{"storage upgrade --host 1", ""},
	{"group add-read-only --host 4 --groups 1", ""},
	{"group remove-read-only --host 4", ""},
	{"host remove --host 4", ""},
	{"rebalance --yes", ""},
	{"grow --groups 4 --yes", ""},
	{"switch", "kit"},
}

// notRemedies are the commands that keep running, or that make or stop a whole fleet. Every other test here runs them.
var notRemedies = []string{"host", "door", "supervise", "console", "archive", "standby", "local up", "local stop", "bench merge"}

func TestEveryRemedyThatIsNamedRuns(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 2})
	r.succeeds(newProgram, "local", "add", "--dir", r.Dir, "--zone", "a", "--release", local.Old)
	defer r.succeeds(newProgram, "local", "down", "--dir", r.Dir) // The rig does not know of that host.
	dir, stopped := t.TempDir(), false
	paths := map[string]string{"store": r.data(3), "program": newProgram}
	for _, remedy := range remedies {
		if offline := strings.HasPrefix(remedy.line, "store "); offline && !stopped {
			r.kill(3)
		} else if !offline && stopped {
			r.revive(3)
		}
		stopped = strings.HasPrefix(remedy.line, "store ")
		var args []any
		for word := range strings.FieldsSeq(remedy.line) {
			if name, isPath := strings.CutPrefix(word, "$"); isPath {
				if word = paths[name]; word == "" {
					word = filepath.Join(dir, name)
				}
			}
			args = append(args, word)
		}
		cmd := r.command(newProgram, args...)
		cmd.Env = append(os.Environ(), "AFLOAT_CLUSTER="+r.File())
		out, err := cmd.CombinedOutput()
		exit, _ := errors.AsType[*exec.ExitError](err)
		refused := exit != nil && exit.ExitCode() == 1 && strings.Contains(string(out), remedy.refusal)
		if remedy.refusal == "" && err != nil || remedy.refusal != "" && !refused {
			t.Errorf("afloat %s: %v, want the refusal %q\n%s", remedy.line, err, remedy.refusal, out)
		}
	}
}

func TestEveryRemedyThatIsNamedExistsAndIsRunByATest(t *testing.T) {
	s := newShell(t)
	helps := map[string]string{}
	help := func(command string) string {
		if helps[command] == "" {
			var args []any
			for word := range strings.FieldsSeq(command + " --help") {
				args = append(args, word)
			}
			helps[command] = s.succeeds(newProgram, args...)
		}
		return helps[command]
	}
	hasCommand := func(parent, word string) bool { return strings.Contains(help(parent), "\n  "+word+" ") }
	mentions := s.mentionedCommands()
	if len(mentions) < len(remedies) {
		t.Fatalf("only %d commands are mentioned", len(mentions))
	}
	for _, mention := range slices.Sorted(maps.Keys(mentions)) {
		command, words := "", strings.Fields(mention)
		for len(words) > 0 && !strings.HasPrefix(words[0], "-") && hasCommand(command, words[0]) {
			command, words = strings.TrimSpace(command+" "+words[0]), words[1:]
		}
		runs := func(r remedy) bool { return strings.HasPrefix(r.line+" ", command+" ") }
		if command == "" || !slices.Contains(notRemedies, command) && !slices.ContainsFunc(remedies, runs) && command != "local" {
			t.Errorf("%s names `afloat %s`, which is no command, or is missing from the remedies of this file", mentions[mention], mention)
			continue
		}
		for _, word := range words {
			if word == "--" {
				break
			}
			flag, _, _ := strings.Cut(word, "=")
			if strings.HasPrefix(flag, "--") && !regexp.MustCompile(regexp.QuoteMeta(flag)+`\s`).MatchString(help(command)) && !strings.Contains(help(command), "Available Commands") {
				t.Errorf("%s names `afloat %s`, but that command has no %s", mentions[mention], mention, flag)
			}
		}
	}
}

// mentionedCommands returns each text in backquotes that begins with the program's name, without that name, and a file
// that has it. It reads the manual, apart from the files' formats, and the source, apart from its tests.
func (s shell) mentionedCommands() map[string]string {
	mentions, quoted := map[string]string{}, regexp.MustCompile("`afloat ([a-z][^`\"\n]*)`")
	s.check(filepath.WalkDir("../..", func(path string, d fs.DirEntry, err error) error {
		name := filepath.Base(path)
		switch {
		case err != nil:
			return err
		case d.IsDir() && slices.Contains([]string{".git", "bin", "bench", "formats", "journal", "node_modules", "test"}, name):
			return fs.SkipDir
		case d.IsDir() || strings.HasSuffix(name, "_test.go") || name == "CHANGELOG.md" || filepath.Ext(name) != ".go" && filepath.Ext(name) != ".md":
			return nil
		}
		text, err := os.ReadFile(path)
		for _, found := range quoted.FindAllSubmatch(text, -1) {
			mentions[string(found[1])] = strings.TrimPrefix(path, "../../")
		}
		return err
	}))
	return mentions
}

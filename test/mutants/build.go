package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// checkTimeout ends a check that hangs. That is a failure of the check, not a catch.
const checkTimeout = 10 * time.Minute

// verdicts has the output by which each kind of check reports a broken promise. Only that counts as catching a bug.
// Otherwise any other failure, such as a port in use, would look like a catch of every mutant.
var verdicts = map[string]*regexp.Regexp{
	"afloat-lab sim":     regexp.MustCompile(`seed \d+: .*`),
	"afloat-lab torture": regexp.MustCompile(`BROKEN P\d: .*`),
	"go test":            regexp.MustCompile(`--- FAIL: \S+`),
}

// build is the source tree with some files replaced. The go command's -overlay replaces them, so that all builds share
// one copy of the tree, and its compiled packages.
type build struct {
	tree, dir string
	flags     string
}

func newBuild(tree, dir string, changed map[string]string) (*build, error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	replace := map[string]string{}
	for path, text := range changed {
		replace[path] = filepath.Join(dir, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return nil, err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err == nil {
		err = os.WriteFile(overlay, text, 0o600)
	}
	return &build{tree, dir, "-buildvcs=false -ldflags=-s -overlay=" + overlay}, err
}

// check runs a check, and returns its complaint, or "" if it passed.
func (b *build) check(ctx context.Context, check string) (complaint string, err error) {
	args := strings.Fields(check)
	kind := strings.Join(args[:min(2, len(args))], " ")
	switch kind {
	case "go test":
		args = append(args, "-count=1", "-vet=off")
	case "afloat-lab sim", "afloat-lab torture": // the torture compiles its hosts, with the same GOFLAGS
		args[0] = filepath.Join(b.dir, "afloat-lab")
		err = b.compileLab(ctx, args[0])
	default:
		err = fmt.Errorf("UNKNOWN CHECK %q", check)
	}
	if err != nil {
		return "", err
	}
	out, err := b.run(ctx, args...)
	complaint = verdicts[kind].FindString(out)
	switch {
	case err == nil && !strings.Contains(out, "no tests to run"):
		return "", nil
	case strings.Contains(out, "[build failed]"):
		return "", fmt.Errorf("DOES NOT COMPILE:\n%s", out)
	case err == nil || complaint == "":
		return "", fmt.Errorf("NO VERDICT from %s:\n%s", check, out[max(0, len(out)-2000):])
	}
	return complaint, nil
}

func (b *build) compileLab(ctx context.Context, program string) error {
	if out, err := b.run(ctx, "go", "build", "-o", program, "./cmd/afloat-lab"); err != nil {
		return fmt.Errorf("DOES NOT COMPILE: %w\n%s", err, out)
	}
	return nil
}

func (b *build) run(ctx context.Context, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that it cleans up
	cmd.Dir, cmd.WaitDelay = b.tree, 10*time.Second
	cmd.Env = append(os.Environ(), "GOFLAGS="+b.flags, "CGO_ENABLED=0", "TMPDIR="+b.dir, "GOMAXPROCS="+strconv.Itoa(coresPerBuild))
	out, err := cmd.CombinedOutput()
	return string(out), err
}

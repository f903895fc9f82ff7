// Package runbook lets a test run the very commands that a document gives, so that the two cannot drift apart.
package runbook

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Step is one block of shell commands.
type Step string

var block = regexp.MustCompile("(?s)```sh\n(.*?)```")

// Steps returns the shell blocks under a second-level heading of a Markdown file. It fails the test unless there are
// exactly count of them.
func Steps(t testing.TB, file, heading string, count int) (steps []Step) {
	t.Helper()
	page, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range block.FindAllStringSubmatch(section, -1) {
		steps = append(steps, Step(match[1]))
	}
	if len(steps) != count {
		t.Fatalf("%s has %d steps under %q, and the test runs %d", file, len(steps), heading, count)
	}
	return steps
}

// Run runs a step with some more variables, each as NAME=value, and with program first in its PATH.
// It fails the test if a command fails, or a variable is not set.
func (s Step) Run(ctx context.Context, t testing.TB, program string, variables ...string) {
	t.Helper()
	if out, err := s.shell(ctx, "-euxc", program, variables); err != nil {
		t.Fatalf("a documented step failed: %v\n%s", err, out)
	}
}

// Try runs a step as a reader's shell would, which goes on after a command has failed. It returns the step's output and exit status.
func (s Step) Try(ctx context.Context, program string, variables ...string) ([]byte, error) {
	return s.shell(ctx, "-c", program, variables)
}

func (s Step) shell(ctx context.Context, flags, program string, variables []string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, "sh", flags, string(s))
	cmd.Env = append(append(os.Environ(), "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH")), variables...)
	return cmd.CombinedOutput()
}

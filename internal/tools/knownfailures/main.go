// Command knownfailures runs the tests of open bugs, which are those in files with the build tag known_failures.
// Each has a process of its own, since it may crash or hang, and is expected to fail.
//
// It says of each whether it failed as expected, passed unexpectedly, could not run on this machine, or was cut off by the limit on the whole run.
// None of those is an error, so that no open bug can fail a change by chance. A test that does not compile is.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"go/build/constraint"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	tag = "known_failures"
	// testLimit ends a test that hangs.
	testLimit = 6 * time.Minute
)

type verdict string

const (
	failed  verdict = "failed as expected"
	passed  verdict = "PASSED UNEXPECTEDLY"
	skipped verdict = "COULD NOT RUN"
	late    verdict = "OUT OF TIME"
)

type test struct{ dir, name string }

var (
	testFunc = regexp.MustCompile(`(?m)^func (Test\w+)\(t \*testing\.T\)`)
	// reason matches what a test or a crash says, and not the hosts' logs.
	reason = regexp.MustCompile(`(?m)^\s*(\w+_test\.go:\d+: .*|panic: .*|fatal error: .*)`)
)

func main() {
	log.SetFlags(0)
	root := flag.String("root", "../..", "the repository")
	only := flag.String("run", "", "run only the tests whose names match")
	jobs := flag.Int("jobs", max(1, runtime.NumCPU()/2), "how many tests run at once")
	limit := flag.Duration("limit", time.Hour, "how long all tests together may take, once they are compiled")
	flag.Parse()
	tests, err := find(*root, regexp.MustCompile(*only))
	if err == nil {
		err = runAll(*root, tests, *jobs, *limit)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func find(root string, only *regexp.Regexp) (tests []test, err error) {
	tree := os.DirFS(root)
	err = fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(tree, path)
		if first, _, _ := strings.Cut(string(text), "\n"); constraint.IsGoBuild(first) && strings.Contains(first, tag) {
			for _, match := range testFunc.FindAllSubmatch(text, -1) {
				if only.Match(match[1]) {
					tests = append(tests, test{filepath.Dir(path), string(match[1])})
				}
			}
		}
		return err
	})
	return tests, err
}

func runAll(root string, tests []test, jobs int, limit time.Duration) error {
	work, err := os.MkdirTemp("", "known")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	programs := map[string]string{}
	for _, t := range tests {
		if programs[t.dir] == "" {
			programs[t.dir] = filepath.Join(work, fmt.Sprint(len(programs), ".test"))
			compile := exec.Command("go", "test", "-C", filepath.Join(root, t.dir), "-c", "-tags", tag, "-o", programs[t.dir])
			compile.Env = append(os.Environ(), "CGO_ENABLED=0")
			if out, err := compile.CombinedOutput(); err != nil {
				return fmt.Errorf("compile %s: %w\n%s", t.dir, err, out)
			}
		}
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var (
		running sync.WaitGroup
		mu      sync.Mutex
		counts  = map[verdict]int{}
		places  = make(chan struct{}, jobs)
	)
	for _, t := range tests {
		places <- struct{}{}
		running.Go(func() {
			began := time.Now()
			v, why := run(ctx, programs[t.dir], filepath.Join(root, t.dir), t.name, work)
			mu.Lock()
			defer mu.Unlock()
			counts[v]++
			fmt.Printf("%s: %s, in %s (%.0f s)\n", v, t.name, t.dir, time.Since(began).Seconds())
			if why != "" {
				fmt.Printf("    %.200s\n", why)
			}
			<-places
		})
	}
	running.Wait()
	fmt.Printf("Known failures: as expected %d; unexpected passes %d; could not run %d; out of time %d.\n",
		counts[failed], counts[passed], counts[skipped], counts[late])
	return nil
}

// run returns a test's verdict, and its last word on why.
func run(all context.Context, program, dir, name, tempDir string) (verdict, string) {
	ctx, cancel := context.WithTimeout(all, testLimit+time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, "-test.v", "-test.run", "^"+name+"$", "-test.timeout", testLimit.String())
	cmd.Dir, cmd.Env, cmd.WaitDelay = dir, append(os.Environ(), "AFLOAT_LONG=1", "AFLOAT_REAL_CLOCK=1", "TMPDIR="+tempDir), time.Second
	// The test's hosts are in its process group, and end with it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	out, err := cmd.CombinedOutput()
	if err != nil && all.Err() != nil {
		return late, ""
	}
	var why string
	for _, match := range reason.FindAllSubmatch(out, -1) {
		if !bytes.Contains(match[1], []byte(": the log of ")) { // with which e2e follows a failure
			why = string(match[1])
		}
	}
	var exit *exec.ExitError
	switch {
	case strings.Contains(why, "could not set up"):
	case errors.As(err, &exit):
		return failed, why
	case bytes.Contains(out, []byte("--- PASS: "+name+" (")):
		return passed, ""
	case err != nil:
		return skipped, err.Error()
	}
	return skipped, why
}

// Command knownfailures runs the tests of open bugs, which are those in files with the build tag known_failures.
// Each has a process of its own, since it may crash or hang, and is expected to fail.
//
// Any other outcome is an error: a pass, a failed set-up, a skip, or the end of the time for the whole run. Two lines of a test's comment refine that:
//
//	// It fails with: TEXT
//	// It passes in some runs.
//
// With the first, a failure without that text is not the expected one. With the second, a pass is reported, and is no error.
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
	lucky   verdict = "passed by chance"
	astray  verdict = "FAILED FOR ANOTHER REASON"
	skipped verdict = "COULD NOT RUN"
	late    verdict = "OUT OF TIME"
)

type test struct {
	dir, name string
	failsWith string
	mayPass   bool
}

// isDeterministic reports whether the test's outcome depends on the code alone, and not on the machine or a seed's run.
func (t test) isDeterministic() bool { return t.dir == "internal/raft" || t.dir == "internal/replica" }

var (
	testFunc  = regexp.MustCompile(`(?m)^((?://.*\n)*)func (Test\w+)\(t \*testing\.T\)`)
	failsWith = regexp.MustCompile(`(?m)^// It fails with: (.*)`)
	// reason matches what a test or a crash says, and not the hosts' logs.
	reason = regexp.MustCompile(`(?m)^\s*(\w+_test\.go:\d+: .*|panic: .*|fatal error: .*)`)
)

func main() {
	log.SetFlags(0)
	root := flag.String("root", "../..", "the repository")
	only := flag.String("run", "", "run only the tests whose names match")
	jobs := flag.Int("jobs", max(1, runtime.NumCPU()/2), "how many tests run at once")
	limit := flag.Duration("limit", time.Hour, "how long all tests together may take, once they are compiled")
	lenient := flag.Bool("lenient", false, "count only the outcomes of deterministic tests as errors, so that no run fails by chance")
	flag.Parse()
	tests, err := find(*root, regexp.MustCompile(*only))
	if err == nil {
		err = runAll(*root, tests, *jobs, *limit, *lenient)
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
				t := test{dir: filepath.Dir(path), name: string(match[2]), mayPass: bytes.Contains(match[1], []byte("// It passes in some runs."))}
				if text := failsWith.FindSubmatch(match[1]); text != nil {
					t.failsWith = string(text[1])
				}
				if only.MatchString(t.name) {
					tests = append(tests, t)
				}
			}
		}
		return err
	})
	return tests, err
}

func runAll(root string, tests []test, jobs int, limit time.Duration, lenient bool) error {
	if len(tests) == 0 {
		return errors.New("no test matches")
	}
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
		wrong   []string
		places  = make(chan struct{}, jobs)
	)
	for _, t := range tests {
		places <- struct{}{}
		running.Go(func() {
			began := time.Now()
			v, why := run(ctx, programs[t.dir], filepath.Join(root, t.dir), t, work)
			mu.Lock()
			defer mu.Unlock()
			counts[v]++
			if v != failed && v != lucky && (!lenient || t.isDeterministic() && v != late) {
				wrong = append(wrong, t.name)
			}
			fmt.Printf("%s: %s, in %s (%.0f s)\n", v, t.name, t.dir, time.Since(began).Seconds())
			if why != "" {
				fmt.Printf("    %.200s\n", why)
			}
			<-places
		})
	}
	running.Wait()
	fmt.Printf("Known failures: as expected %d; passes by chance %d; unexpected passes %d; other failures %d; could not run %d; out of time %d.\n",
		counts[failed], counts[lucky], counts[passed], counts[astray], counts[skipped], counts[late])
	if len(wrong) > 0 {
		return fmt.Errorf("these did not show their bugs: %s\nIf a bug is fixed, make its test an ordinary one, and delete its known issue", strings.Join(wrong, ", "))
	}
	return nil
}

// run returns a test's verdict, and its last word on why.
func run(all context.Context, program, dir string, t test, tempDir string) (verdict, string) {
	ctx, cancel := context.WithTimeout(all, testLimit+time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, "-test.v", "-test.run", "^"+t.name+"$", "-test.timeout", testLimit.String())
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
	case errors.As(err, &exit) && !bytes.Contains(out, []byte(t.failsWith)):
		return astray, why
	case errors.As(err, &exit):
		return failed, why
	case bytes.Contains(out, []byte("--- PASS: "+t.name+" (")):
		if t.mayPass {
			return lucky, ""
		}
		return passed, ""
	case err != nil:
		return skipped, err.Error()
	}
	return skipped, why
}

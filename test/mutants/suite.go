package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A mutation may make a test spin, hang or eat memory. `make test` would fail
// then, so each counts as a catch. The limit on processor time holds on a busy machine too.
const (
	cpuFactor     = 4
	spareCPU      = 10 * time.Second
	hangTimeout   = 3 * time.Minute
	memoryLimitKB = 6 << 20
)

// The simulator's sweep is split into a test for each seed, so that a mutation is
// tried only with the seeds that reach it.
const (
	sweep      = "TestEverySeedKeepsThePromises"
	sweepSeeds = 2000
	seedTest   = "TestSeed_"
)

// seedTests returns the text of a test file for the simulator's package.
func seedTests() string {
	var text strings.Builder
	text.WriteString("package sim\nimport \"testing\"\n")
	text.WriteString("func runSeed(t *testing.T, seed uint64) { if err := Run(seed, options).Err; err != nil { t.Fatal(err) } }\n")
	for seed := 1; seed <= sweepSeeds; seed++ {
		fmt.Fprintf(&text, "func %s%04d(t *testing.T) { runSeed(t, %[2]d) }\n", seedTest, seed)
	}
	return text.String()
}

var failedTest = regexp.MustCompile(`^\s*--- FAIL: ([^/ ]+)`)

// suite is some tests of one package, compiled with every mutation of the sample.
type suite struct {
	folder string
	// seeds means that its tests are the simulator's seeds, and not the package's own.
	seeds    bool
	realTime bool

	program, dir, scratch string
	mu                    sync.Mutex
	// cost is the processor time of each test without a mutation.
	cost map[string]time.Duration
	// reaching lists, by a mutation's id, the tests in which it would change a value.
	reaching map[string][]string
}

// outcome is how a run ended. Its failure is a test's name, how the process died, or "".
type outcome struct {
	failure string
	cpu     time.Duration
}

// prepareSuites compiles the tests and runs each once without a mutation. One that fails then is left out.
func prepareSuites(ctx context.Context, b *build, sample sample, jobs int) ([]*suite, error) {
	wanted, err := regexp.Compile(sample.suites)
	if err != nil {
		return nil, err
	}
	suites := []*suite{
		{folder: "internal/raft"},
		{folder: "internal/machine"},
		{folder: "internal/replica"},
		{folder: "internal/wire/v2"},
		{folder: "internal/transport", realTime: true},
		{folder: "internal/store", realTime: true},
		{folder: "internal/lab/sim", seeds: true},
		{folder: "."},
		{folder: "test/scenario", realTime: true},
		{folder: "kv", realTime: true},
		{folder: "fleet", realTime: true},
		{folder: "internal/lab/sim"},
	}
	suites = slices.DeleteFunc(suites, func(s *suite) bool { return !wanted.MatchString(s.folder) })
	var controls errgroup.Group
	controls.SetLimit(jobs)
	for i, s := range suites {
		s.program = filepath.Join(b.dir, fmt.Sprint(i, ".test"))
		s.dir, s.scratch = filepath.Join(b.tree, s.folder), b.dir
		s.cost, s.reaching = map[string]time.Duration{}, map[string][]string{}
		if out, err := b.run(ctx, "go", "test", "-vet=off", "-c", "-o", s.program, "./"+s.folder); err != nil {
			return nil, fmt.Errorf("DOES NOT COMPILE: %w\n%s", err, out)
		}
		names, err := b.run(ctx, s.program, "-test.list", sample.tests)
		if err != nil {
			return nil, fmt.Errorf("list the tests of %s: %w\n%s", s.folder, err, names)
		}
		for name := range strings.FieldsSeq(names) {
			if !strings.HasPrefix(name, "Benchmark") && name != sweep && strings.HasPrefix(name, seedTest) == s.seeds {
				controls.Go(func() error { return s.control(ctx, name) })
			}
		}
	}
	return suites, controls.Wait()
}

func (s *suite) control(ctx context.Context, test string) error {
	log := s.program + "." + test
	result := s.run(ctx, []string{test}, "AFLOAT_MUTATIONS_REACHED="+log)
	if result.failure != "" {
		fmt.Printf("LEFT OUT, since it fails without a mutation: %s in %s (%s)\n", test, s.folder, result.failure)
		return ctx.Err()
	}
	ids, _ := os.ReadFile(log) // a package that imports no mutated one writes none
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cost[test] = result.cpu
	for id := range strings.FieldsSeq(string(ids)) {
		s.reaching[id] = append(s.reaching[id], test)
	}
	return nil
}

// limits returns how long some tests may compute, and how long they may take.
func (s *suite) limits(tests []string) (cpu, wall time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, test := range tests {
		cost, measured := s.cost[test]
		if !measured {
			return checkTimeout, checkTimeout
		}
		cpu += cpuFactor * cost
	}
	return cpu + spareCPU, cpu + hangTimeout
}

// run runs tests until the first fails.
func (s *suite) run(ctx context.Context, tests []string, setting string) (result outcome) {
	cpu, wall := s.limits(tests)
	ctx, cancel := context.WithTimeout(ctx, wall)
	defer cancel()
	scratch, err := os.MkdirTemp(s.scratch, "")
	if err != nil {
		panic(err) // it must not pass for a catch
	}
	defer os.RemoveAll(scratch)
	limit := fmt.Sprintf(`ulimit -t %.0f; ulimit -d %d; exec "$@" 2>&1`, cpu.Seconds(), memoryLimitKB)
	cmd := exec.CommandContext(ctx, "sh", "-c", limit, "sh", s.program, "-test.v", "-test.parallel=4", "-test.run=^"+strings.Join(tests, "$|^")+"$")
	cmd.Dir = s.dir
	cmd.Env = append(os.Environ(), setting, "TMPDIR="+scratch, fmt.Sprint("GOMAXPROCS=", coresPerBuild))
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return outcome{failure: "no start: " + err.Error()}
	}
	for lines := bufio.NewReader(out); result.failure == "" && err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		if match := failedTest.FindStringSubmatch(line); match != nil {
			result.failure = match[1]
			cancel()
		}
	}
	if err := cmd.Wait(); err != nil && result.failure == "" {
		result.failure = fmt.Sprintf("a crash or a hang (%v)", err)
	}
	result.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return result
}

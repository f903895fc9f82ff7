package replay

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/fork"
	"github.com/afloat-raft/afloat/internal/machine"
	"github.com/afloat-raft/afloat/statemachine"
)

// This file applies the log of a continuous archive to its snapshots, for a restore. It uses the same code as a replica
// that applies its own log.

// Program returns an applier that runs an application's program, in up to one process for each core. The program must
// call [Main] or [Serve]. Its messages go to stderr.
func Program(path string, stderr io.Writer) timeline.Applier {
	return func(ctx context.Context, scratch string, jobs []timeline.Job) ([]afloat.GroupBackup, error) {
		for i := range jobs {
			if jobs[i].Refusal != nil { // The program is not told of it.
				return nil, jobs[i].Refusal
			}
		}
		results := make([]afloat.GroupBackup, len(jobs))
		var taken atomic.Int64
		all, ctx := errgroup.WithContext(ctx)
		for range min(len(jobs), runtime.GOMAXPROCS(0)) {
			all.Go(func() error {
				p, err := start(ctx, path, stderr, "TMPDIR="+scratch, "GOMAXPROCS=2")
				if err != nil {
					return err
				}
				defer p.stop()
				for i := taken.Add(1) - 1; i < int64(len(jobs)); i = taken.Add(1) - 1 {
					r, err := p.ask(request{Apply: &jobs[i]})
					if err == nil && r.Applied == nil {
						err = fmt.Errorf("%s cannot apply an archive's log", path)
					} else if err == nil && jobs[i].Behind && !r.Behind {
						err = fmt.Errorf("%s is built with Afloat 0.1.0, which would lose the slots that were moving to a group that is behind; "+
							"build it with a later version, and pass --any-program", path)
					}
					if err != nil {
						return fmt.Errorf("apply the log of group %d: %w", jobs[i].Saved.Group, err)
					}
					results[i] = *r.Applied
				}
				return nil
			})
		}
		return results, all.Wait()
	}
}

// Kinds returns an applier that runs state machines in this process, one at a time. A kind that keeps files must be given an empty folder.
func Kinds(kinds ...statemachine.Kind) timeline.Applier {
	return func(ctx context.Context, _ string, jobs []timeline.Job) (results []afloat.GroupBackup, _ error) {
		for i := range jobs {
			saved, err := (&server{kinds: kinds}).apply(&jobs[i])
			if err = errors.Join(err, ctx.Err()); err != nil {
				return nil, fmt.Errorf("apply the log of group %d: %w", jobs[i].Saved.Group, err)
			}
			results = append(results, saved)
		}
		return results, nil
	}
}

func (s *server) apply(job *timeline.Job) (saved afloat.GroupBackup, err error) {
	if saved = job.Saved; job.Refusal != nil {
		return saved, job.Refusal
	}
	kind := s.kind(saved.Kind)
	if kind == nil {
		return saved, fmt.Errorf("it has no state machine of kind %q; name the program that the fleet's hosts run", saved.Kind)
	}
	if own := (afloat.Release{}).Identity(); len(job.Programs) > 0 && !slices.Contains(job.Programs, own) {
		return saved, fmt.Errorf("it is %s, and for all of this log the fleet ran %s; another build might compute another state, so name one of those, or pass --any-program",
			own, strings.Join(job.Programs, " and "))
	}
	m, err := fork.Open(kind, saved.Group)
	if err != nil {
		return saved, err
	}
	defer func() { err = errors.Join(err, m.Close(true)) }()
	checkLevel := func(level backend.Level) error {
		if level.App > max(kind.Level, 1) {
			return fmt.Errorf("the group is at application level %d, and this build has none above %d; name the program that the fleet's hosts run", level.App, max(kind.Level, 1))
		}
		return nil
	}
	if err := checkLevel(saved.Level); err != nil {
		return saved, err
	}
	if err := restoreFile(m, saved, job.State); err != nil {
		return saved, err
	}
	err = job.ReadLog(func(entries []backend.Entry) error {
		saved.Term = entries[len(entries)-1].Term
		err := m.Apply(entries, nil)
		return errors.Join(checkLevel(m.Level()), err)
	})
	if err == nil && m.IsDissolved() {
		err = errors.New("the group was dissolved")
	}
	if err != nil {
		return saved, err
	}
	saved.Index, saved.Level = m.Applied(), m.Level()
	saved.Bytes, saved.SHA256, err = captureFile(m, job.Out, job.Behind)
	return saved, err
}

// restoreFile restores a machine from a group's backup file. It verifies the file first, so that no state machine is
// given damaged bytes.
func restoreFile(m *machine.Machine, saved afloat.GroupBackup, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := saved.Copy(io.Discard, f); err != nil {
		return err
	}
	return m.Restore(new(headerOf(saved)), io.NewSectionReader(f, 0, saved.Bytes))
}

func captureFile(m *machine.Machine, path string, behind bool) (size int64, sum string, err error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return 0, "", err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	var write func(io.Writer) error
	if behind {
		write, err = m.CaptureBehind()
	} else {
		write, err = m.Capture(false)
	}
	if err != nil {
		return 0, "", err
	}
	hash := sha256.New()
	w := bufio.NewWriterSize(io.MultiWriter(f, hash), 64<<10)
	if err := write(w); err != nil {
		return 0, "", err
	}
	if err := w.Flush(); err != nil {
		return 0, "", err
	}
	size, err = f.Seek(0, io.SeekCurrent)
	return size, hex.EncodeToString(hash.Sum(nil)), err
}

package timeline

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/fleet/archive"
)

// Job asks a state machine to restore a group's snapshot, apply its log, and write the resulting snapshot to the file
// Out. All of its paths are absolute.
type Job struct {
	Files
	Out string `json:"out"`
	// Programs, unless it is empty, lists the only programs that may run the job: those that served while its log was
	// written.
	Programs []string `json:"programs,omitempty"`
	// Behind means that the group is restored behind the others, and its state machine must be told so.
	Behind bool `json:"behind,omitempty"`
	// Refusal, unless it is nil, says why no program may run the job. An [Applier] must then fail with it.
	Refusal error `json:"-"`
}

// Applier runs jobs, and describes the snapshot that each has written. scratch is an empty folder that it may use.
// Package replay provides one.
type Applier func(ctx context.Context, scratch string, jobs []Job) ([]afloat.GroupBackup, error)

// WithAnyProgram returns an applier that ignores [Job.Programs] and [Job.Refusal], so that a program may apply log for
// which it did not serve.
func (apply Applier) WithAnyProgram() Applier {
	return func(ctx context.Context, scratch string, jobs []Job) ([]afloat.GroupBackup, error) {
		for i := range jobs {
			jobs[i].Programs, jobs[i].Refusal = nil, nil
		}
		return apply(ctx, scratch, jobs)
	}
}

func appendPage(b, encoded []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(encoded))), encoded...)
}

// ReadLog calls take with the log's entries, one page at a time. It fails if the file has changed, which it may detect
// only at the end.
func (f *Files) ReadLog(take func([]backend.Entry) error) error {
	if f.LogBytes == 0 {
		return nil
	}
	file, err := os.Open(f.Log)
	if err != nil {
		return err
	}
	defer file.Close()
	sum, changed := crc32.NewIEEE(), fmt.Errorf("the log of group %d in %s has changed", f.Saved.Group, f.Log)
	for r := bufio.NewReader(io.TeeReader(io.LimitReader(file, f.LogBytes), sum)); ; {
		size, err := binary.ReadUvarint(r)
		if errors.Is(err, io.EOF) && sum.Sum32() == f.LogCRC {
			return nil
		} else if err != nil || size > uint64(f.LogBytes) {
			return changed
		}
		page := make([]byte, size)
		_, err = io.ReadFull(r, page)
		var all []backend.Entry
		for len(page) > 0 && err == nil {
			var e backend.Entry
			e, page, err = backend.DecodeEntry(page)
			all = append(all, e)
		}
		if err != nil {
			return changed
		}
		if err := take(all); err != nil {
			return err
		}
	}
}

func (c *Copy) withPaths(f *Files) Files {
	whole := *f
	whole.State, whole.Log = c.path(f.State), c.path(f.Log)
	return whole
}

// Shorten applies each log that has grown long relative to its snapshot, and replaces both with a new snapshot. A copy
// that follows an archive therefore never has much left to apply, and writes at most a few times the log's size.
func (c *Copy) Shorten(ctx context.Context, apply Applier) error {
	const leastBytes = 256 << 10
	if err := c.apply(ctx, apply, func(f *Files) bool { return f.LogBytes > max(f.Saved.Bytes/4, leastBytes) }); err != nil || len(c.unsynced) == 0 {
		return err
	}
	return c.save()
}

// TryApplier tests the applier on the smallest group: it applies the group's log, if there is any, and writes a new
// snapshot. It thus finds an unusable applier even before the archive has any log.
func (c *Copy) TryApplier(ctx context.Context, apply Applier) error {
	var smallest *Files
	for _, f := range c.Groups {
		if smallest == nil || f.Saved.Bytes < smallest.Saved.Bytes {
			smallest = f
		}
	}
	return c.apply(ctx, apply, func(f *Files) bool { return f == smallest })
}

// apply applies the logs of the chosen groups. It does not save the result, so a promotion that is then refused leaves
// the folder as it was.
func (c *Copy) apply(ctx context.Context, apply Applier, chosen func(*Files) bool) error {
	var jobs []Job
	var outs []string
	for _, group := range slices.Sorted(maps.Keys(c.Groups)) {
		if f := c.Groups[group]; chosen(f) {
			outs = append(outs, c.newName())
			job := Job{Files: c.withPaths(f), Out: c.path(outs[len(outs)-1]), Behind: slices.Contains(c.Cut.acceptedBehind, group)}
			job.Programs, job.Refusal = c.programsFor(f)
			jobs = append(jobs, job)
		}
	}
	if len(jobs) == 0 {
		return nil
	}
	scratch := c.path(c.newName())
	if err := os.Mkdir(scratch, 0o700); err != nil {
		return err
	}
	results, err := apply(ctx, scratch, jobs)
	if err != nil {
		return err
	}
	for i, saved := range results {
		if g := c.Cut.Find(jobs[i].Saved.Group); saved.Group != g.Group || saved.Index != g.Index || saved.Term != g.Term {
			return fmt.Errorf("the log has brought group %d to entry %d, and %s has entry %d", g.Group, saved.Index, c.Cut, g.Index)
		}
		c.Groups[saved.Group] = &Files{Saved: saved, State: outs[i], Log: c.newName(), Since: jobs[i].Since}
		c.unsynced[outs[i]] = true
	}
	return os.RemoveAll(scratch)
}

// Backup applies all remaining log entries, and returns the restore point that the copy holds as a backup that can be
// restored. The backup is valid until the copy is changed or closed. Its id comes from that restore point, and does not
// depend on the bytes that the state machines write.
func (c *Copy) Backup(ctx context.Context, apply Applier) (*archive.Backup, error) {
	due := func(f *Files) bool { return f.LogBytes > 0 || slices.Contains(c.Cut.acceptedBehind, f.Saved.Group) }
	if err := c.apply(ctx, apply, due); err != nil {
		return nil, err
	}
	return c.Outline()
}

// Outline is like [Copy.Backup], but does not apply the log. The result has the same id and directory, so it is enough
// to plan a restore. Never restore it.
func (c *Copy) Outline() (*archive.Backup, error) {
	id, err := strconv.ParseUint(c.Hash[:16], 16, 64)
	if err != nil {
		return nil, err
	}
	open := func(group afloat.GroupID) (io.ReadCloser, error) { return os.Open(c.path(c.Groups[group].State)) }
	return archive.Assemble(c.manifest(), c.Cut.String(), id, open), nil
}

func (c *Copy) manifest() archive.Manifest {
	m := archive.Manifest{Cluster: c.Cut.Cluster, ClusterID: c.Cut.ClusterID, Began: c.Cut.Time, Backend: c.Cut.Backend, Directory: c.Cut.Directory}
	for i := range c.Cut.Groups {
		g := &c.Cut.Groups[i]
		m.Groups = append(m.Groups, archive.Group{GroupBackup: c.Groups[g.Group].Saved, Voters: g.Voters})
	}
	return m
}

// Export writes the copy's snapshots as a backup in folder, with up to maxBytes of each group's log as its traffic
// sample. The result is only for a replay, since the snapshots are not from one consistent cut.
func (c *Copy) Export(folder string, maxBytes int) error {
	draft, err := archive.Begin(folder, c.Cut.ClusterID)
	if err != nil {
		return err
	}
	defer draft.Discard()
	m := c.manifest()
	for i := range m.Groups {
		f := c.withPaths(c.Groups[m.Groups[i].Group])
		var log []archive.Entry
		room := maxBytes
		err := errors.Join(draft.LinkGroup(f.Saved.Group, f.State), f.ReadLog(func(page []backend.Entry) error {
			for _, e := range page {
				if room -= e.Size(); room >= 0 {
					log = append(log, archive.Entry(e))
				}
			}
			return nil
		}))
		if err == nil && len(log) > 0 {
			var sample afloat.GroupBackup
			sample, err = draft.WriteTraffic(f.Saved.Group, f.Saved.Level, log)
			m.Traffic = append(m.Traffic, sample)
		}
		if err != nil {
			return err
		}
	}
	_, err = draft.Finish(m)
	return err
}

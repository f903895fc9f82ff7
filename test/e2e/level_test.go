package e2e

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/backend/flat"
	"github.com/afloat-raft/afloat/disk"
	"github.com/afloat-raft/afloat/internal/cli/local"
	"github.com/afloat-raft/afloat/internal/store"
	"github.com/afloat-raft/afloat/kv"
)

// logOf returns what a host has stored of group 1's log, read from a backup.
func (r rig) logOf(id afloat.HostID) []backend.Entry {
	r.Helper()
	return r.logIn(r.operate("storage backup", "--host", id))
}

// logOfStale is logOf for a host that lacks acknowledged writes, and whose backup must say so.
func (r rig) logOfStale(id afloat.HostID) []backend.Entry {
	r.Helper()
	file := filepath.Join(r.TempDir(), "backup")
	r.refuses("it is partial", newProgram, r.operatorArgs("storage backup", "--host", id, "--out", file)...)
	backup, err := os.ReadFile(file)
	r.check(err)
	return r.logIn(string(backup))
}

// logIn returns group 1's log in a backup.
func (r rig) logIn(data string) []backend.Entry {
	r.Helper()
	restored, err := flat.Driver().Open(backend.Options{Dir: r.TempDir(), Instance: 1, Create: true, FS: disk.OS(), Bulk: disk.OS()})
	r.check(err)
	defer restored.Close()
	backup := strings.NewReader(data)
	_, err = store.ReadBackupHeader(backup)
	r.check(err)
	r.check(backend.Import(backup, restored))
	p, err := restored.Replica(1)
	if errors.Is(err, backend.ErrNotFound) || p.Last <= p.Base.Index {
		return nil
	}
	r.check(err)
	entries, err := restored.Entries(1, p.Base.Index+1, p.Last, math.MaxInt)
	r.check(err)
	return entries
}

// replaceHost starts one more host, has it take another's place, and returns the
// roles of the two in each membership that group 1 went through meanwhile.
func (r rig) replaceHost(old afloat.HostID) (steps []string) {
	r.Helper()
	const bystander = 3
	heir, err := r.Add(r.ctx, r.Hosts()[old-1].Zone, local.New)
	r.check(err)
	r.operate("host accept", "--host", heir)
	r.operate("host replace", "--host", old, "--with", heir)
	r.eventually("a bystander has seen it all", func() bool {
		members := r.replica(bystander).Members
		return len(members) == 3 && slices.ContainsFunc(members, func(m afloat.MemberStatus) bool { return m.Host == heir })
	})
	for _, e := range r.logOf(bystander) {
		if e.Kind != backend.EntryMembers {
			continue
		}
		members, err := backend.DecodeMembership(e.Data)
		r.check(err)
		role := func(id afloat.HostID) string {
			if m, ok := members.Find(id); m.Standby {
				return "standby"
			} else if ok {
				return m.Role.String()
			}
			return "gone"
		}
		if role(heir) != "gone" {
			steps = append(steps, role(old)+" and "+role(heir))
		}
	}
	return steps
}

// writeText stores a value that compresses well, and returns how many bytes of a host's log that took.
func (r rig) writeText(client *kv.Client, key string, value []byte) (stored int) {
	r.Helper()
	const reader = 3
	r.check(client.Set(r.ctx, key, value))
	if got := r.readOn(reader, key); got != string(value) {
		r.Fatalf("%s reads back as %d other bytes", key, len(got))
	}
	r.eventually("the entry is on disk", func() bool {
		for _, e := range r.logOf(reader) {
			if bytes.Contains(e.Data, []byte(key)) {
				stored = len(e.Data)
			}
		}
		return stored > 0
	})
	return stored
}

func TestJointConsensusAndCompressionBeginWithTheCommit(t *testing.T) {
	r := newRig(t, local.Options{Hosts: 3, Groups: 1})
	client, text := r.dial(), bytes.Repeat([]byte("the same again, "), 4096)
	r.operate("rollout forward")

	if stored := r.writeText(client, "BEFORE", text); stored < len(text) {
		t.Errorf("before the commit, %d bytes were stored as %d, which the old release cannot read", len(text), stored)
	}
	if steps, want := r.replaceHost(1), []string{"voter and learner", "voter and voter", "learner and voter", "gone and voter"}; !slices.Equal(steps, want) {
		t.Errorf("before the commit, the old and the new host were %q; want %q", steps, want)
	}

	r.operate("rollout forward") // the new host began on the old backend
	r.operate("rollout commit", "--yes")
	r.eventually("every replica knows of the commit", func() bool {
		return r.replica(2).Level.Protocol == 3 && r.replica(3).Level.Protocol == 3 && r.replica(4).Level.Protocol == 3
	})
	if stored := r.writeText(client, "AFTER", text); stored > len(text)/20 {
		t.Errorf("after the commit, %d bytes were stored as %d", len(text), stored)
	}
	load := r.startTraffic()
	r.operate("group transfer", "--group", 1, "--host", 2) // the host that goes is made to lead
	if steps, want := r.replaceHost(2), []string{"voter and standby", "voter and learner", "outgoing and incoming", "gone and voter"}; !slices.Equal(steps, want) {
		t.Errorf("after the commit, the old and the new host were %q; want %q", steps, want)
	}

	// From here on there is no quorum without both new hosts, and one has to read its log again.
	r.check(r.Kill(r.ctx, 3))
	r.check(r.Kill(r.ctx, 4))
	r.check(r.Start(r.ctx, 4, ""))
	load.verify()
	for _, key := range []string{"BEFORE", "AFTER"} {
		if r.readOn(4, key) != string(text) || r.readOn(5, key) != string(text) {
			t.Errorf("a new host has another value for %s", key)
		}
	}
}

func TestASwapOfADeadHostThatIsCutShortAgainAndAgainEnds(t *testing.T) {
	if os.Getenv("AFLOAT_LONG") == "" {
		t.Skip("this may wait for a claim to run out; set AFLOAT_LONG=1")
	}
	r := newRig(t, local.Options{Hosts: 3, Groups: 4, Release: local.New})
	load := r.startTraffic()
	r.check(r.Kill(r.ctx, 1))
	heir, err := r.Add(r.ctx, r.Hosts()[0].Zone, local.New)
	r.check(err)
	var allowed time.Duration
	r.eventually("a run gets to the end", func() bool {
		allowed += allowed/4 + 5*time.Millisecond
		return r.command(newProgram, r.operatorArgs("host replace", "--host", 1, "--with", heir, "--timeout", allowed)...).Run() == nil
	})
	r.expectFleet("v2", "pebble", "", 3)
	r.check(r.Kill(r.ctx, 2)) // from here on there is no quorum without the new host
	load.verify()
}

func TestAnOldReleaseOnAWipedDiskIsSentNothingOfLevel2(t *testing.T) {
	t.Parallel()
	for catchUp, keep := range map[string]string{"by entries": "64MiB", "by snapshot": "2KiB"} {
		t.Run(catchUp, func(t *testing.T) {
			r := newRig(t, local.Options{Hosts: 3, Groups: 1, Release: local.New, HostArgs: []string{"--keep-log", keep}})
			load := r.startTraffic()
			r.check(load.client.MSet(r.ctx, map[string][]byte{"{pair}a": []byte("new"), "{pair}b": {2}}))
			if written := r.replica(1).Last; keep == "2KiB" {
				r.eventually("the log is cut", func() bool { return min(r.replica(1).First, r.replica(2).First) > written })
			}
			r.check(r.Stop(r.ctx, 3))
			r.check(os.RemoveAll(r.data(3)))
			r.check(r.Start(r.ctx, 3, local.Old))
			r.eventually("the leader has parked it", func() bool {
				return slices.ContainsFunc(append(r.replica(1).Members, r.replica(2).Members...),
					func(m afloat.MemberStatus) bool { return m.Host == 3 && m.Parked })
			})
			load.flows()
			r.statusSays("left behind: host 3")
			// It may have the snapshot that the group was founded with, at index 1 and level 1.
			if st := r.replica(3); st.Level.Protocol > 1 || st.Snapshot > 1 || st.Standing == "proven" || st.Stopped != "" {
				t.Errorf("the old replica is %+v", st)
			}
			for _, e := range r.logOfStale(3) {
				if e.Level.Protocol > 1 || e.Level.App > 1 {
					t.Errorf("the old replica holds entry %d, of level %v", e.Index, e.Level)
				}
			}

			r.check(r.Start(r.ctx, 3, local.New))
			r.check(r.AwaitCaughtUp(r.ctx, 3))
			r.check(r.Kill(r.ctx, 1)) // from here on there is no quorum without host 3
			if got := r.readOn(3, "{pair}a"); got != "new" {
				t.Errorf("the healed host reads %q", got)
			}
			load.verify()
		})
	}
}

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/fleet/archive/timeline"
	"github.com/afloat-raft/afloat/internal/lab/runbook"
	"github.com/afloat-raft/afloat/internal/testenv"
	"github.com/afloat-raft/afloat/kit"
)

// The first cut that is restored is from the midst of payments and a split. The old fleet still runs when the standby is promoted.
func TestAStandbyFollowsThePageAndTheMoneyAddsUp(t *testing.T) {
	testenv.NeedsRealClock(t)
	const page = "../../docs/operating/archive.md"
	live, drill, standby := newCluster(t, 3, 4, 3), newCluster(t, 1, 4, 1), newCluster(t, 1, 4, 1)
	tool := live.buildTool()
	for _, c := range []*cluster{live, drill, standby} {
		for _, h := range c.Hosts {
			c.start(h.ID, 0)
		}
	}
	identity, err := age.GenerateHybridIdentity()
	check(t, err)
	check(t, os.WriteFile(live.dir+"/archive.key", []byte(identity.String()), 0o600))
	check(t, os.WriteFile(live.dir+"/archive.pub", []byte(identity.Recipient().String()), 0o600))
	program, err := filepath.Abs(os.Args[0])
	check(t, err)
	store := timeline.Folder(live.dir + "/archive")
	variables := func(c *cluster, more ...string) []string {
		return append(more, asProgram+"=1", "AFLOAT_CLUSTER="+c.dir+"/cluster.json", "ARCHIVE="+store.String(), "KEYS="+live.dir, "PROGRAM="+program, "STANDBY="+standby.dir+"/copy")
	}
	begin := func(step runbook.Step, c *cluster, more string) (said *bytes.Buffer, _ *exec.Cmd) {
		cmd, said := exec.CommandContext(c.ctx, "sh", "-c", "exec "+live.dir+"/"+strings.TrimSpace(string(step))+more), new(bytes.Buffer)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), variables(c)...), said, said
		check(t, cmd.Start())
		return said, cmd
	}
	awaitCut := func() (cut *timeline.Cut) {
		now := time.Now()
		live.await("there is a new cut", func() bool {
			cut, err = timeline.Before(live.ctx, store, time.Time{})
			return err == nil && cut.Time.After(now)
		})
		return cut
	}

	client := live.found()
	archiverSaid, archiver := begin(runbook.Steps(t, page, "Archiving", 1)[0], live, " --every 200ms")
	awaitCut()
	standbySteps := runbook.Steps(t, page, "A standby", 2)
	standbySaid, following := begin(standbySteps[0], standby, "")
	k := live.hireClerks()
	_, err = client.Split(live.ctx, 1)
	check(t, err)
	busy := awaitCut()
	k.dismiss()
	awaitCut()

	runbook.Steps(t, page, "Checking", 1)[0].Run(live.ctx, t, live.dir+"/afloat", variables(live)...)
	key := "--key=" + live.dir + "/archive.key"
	tool.fails("no private key was given", "restore", "--from", store.String(), "--yes")
	tool.fails("name the program", "restore", "--from", store.String(), key, "--yes")
	tool.fails("a zone", "restore", "--from", store.String(), "--at", "14:03:00")
	promote := []string{"promote", "--from", store.String(), key, "--dir", standby.dir + "/copy", "--yes"}
	tool.fails("A restore needs hosts that were started on empty folders, without `afloat init`\nThe archive was not fenced", append(promote, "--program", program)...)
	tool.fails("name the program", append(promote, "--cluster", standby.dir+"/cluster.json")...)
	another, err := age.GenerateHybridIdentity()
	check(t, err)
	check(t, os.WriteFile(live.dir+"/wrong.key", []byte(another.String()), 0o600))
	tool.fails("The archive was not fenced", "promote", "--from", store.String(), "--key", live.dir+"/wrong.key", "--dir", standby.dir+"/copy", "--yes",
		"--program", program, "--cluster", standby.dir+"/cluster.json") // The folder is current, since the fleet is idle.
	awaitCut()
	tool.fails("is encrypted", "archive", "--to", store.String())
	tool.fails("--unencrypted", "archive", "--to", "s3://bucket")
	tool.succeeds("", "backup", "--to", live.dir+"/archive/backups", "--encrypt-to", live.dir+"/archive.pub", "--traffic", "1ms")
	tool.succeeds("Pass --key", "backup", "check", "--from", live.dir+"/archive/backups")
	tool.succeeds("5 groups", "backup", "check", "--from", live.dir+"/archive/backups", key)
	tool.succeeds("agree on 5 of 5", "replay", "--in", live.dir+"/archive/backups", key, "--old", program, "--new", program, "--min-commands", "0")
	check(t, filepath.WalkDir(store.String(), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("account-")) {
			return fmt.Errorf("%s has an account in the clear", path)
		}
		return nil
	}))

	runbook.Steps(t, page, "Restoring to a time", 1)[0].Run(live.ctx, t, live.dir+"/afloat", variables(drill, "TIME="+busy.Time.Format(time.RFC3339Nano))...)
	standbySteps[1].Run(live.ctx, t, live.dir+"/afloat", variables(standby)...)
	if err := archiver.Wait(); err == nil || !strings.Contains(archiverSaid.String(), "was promoted") {
		t.Errorf("the old fleet's archiver has ended with %v:\n%s", err, archiverSaid)
	}
	tool.fails("the fleet is fenced", "status")
	tool.succeeds("Wrote", "backup", "--to", live.dir+"/after-the-fence")
	tool.succeeds("serves again", "fence", "--undo")
	if err := following.Wait(); err != nil {
		t.Errorf("the standby has ended with %v:\n%s", err, standbySaid)
	}
	booksOf := func(c *cluster) map[string]int64 {
		client, err := kit.Dial(c.ctx, c.Cluster)
		check(t, err)
		return c.settle(client)
	}
	var total int64
	for _, cents := range booksOf(drill) {
		total += cents
	}
	if books := booksOf(standby); total != 0 || !maps.Equal(books, k.books) {
		t.Fatalf("the accounts of %s add up to %d. The standby has\n%v, and the clerks were told\n%v", busy, total, books, k.books)
	}
}

// The standby has everything, and the archive is first damaged and then gone.
func TestAStandbyIsPromotedWithoutItsArchiveOnlyByChoice(t *testing.T) {
	testenv.NeedsRealClock(t)
	live, standby := newCluster(t, 1, 2, 1), newCluster(t, 1, 2, 1)
	tool := standby.buildTool()
	live.start(1, 0)
	standby.start(1, 0)
	live.found()
	k := live.hireClerks()
	k.dismiss()
	store, err := timeline.MakeFolder(live.dir + "/archive")
	check(t, err)
	archiving, stop := context.WithCancel(live.ctx)
	defer stop()
	_ = live.admin.Archive(archiving, store, fleet.ArchiveOptions{Every: 100 * time.Millisecond, OnCut: func(c fleet.ArchivedCut) {
		if c.Restorable() {
			stop()
		}
	}})
	last, err := timeline.Newest(live.ctx, store, nil)
	check(t, err)
	program, err := filepath.Abs(os.Args[0])
	check(t, err)
	flags := []string{"--from", store.String(), "--dir", standby.dir + "/copy", "--program", program}
	promote := slices.Concat([]string{"promote", "--yes"}, flags)
	tool.fails("has no whole cut", append(promote, "--no-fence")...)

	ended := make(chan error, 1)
	go func() {
		_, err := tool.run(append([]string{"standby"}, flags...)...)
		ended <- err
	}()
	live.await("the standby has the cut", func() bool {
		contents, _ := os.ReadFile(standby.dir + "/copy/afloat-copy.json")
		return bytes.Contains(contents, []byte(last.Hash))
	})
	check(t, store.Create(live.ctx, fmt.Sprintf("cuts/%012d", last.Number+1), []byte("damaged")))
	tool.fails(fmt.Sprint("pass --cut ", last.Number), promote...)
	check(t, os.Rename(store.String(), store.String()+".away"))
	tool.fails("--no-fence if the archive is out of reach", promote...)
	tool.fails("fence the archive", append(promote, "--cut", fmt.Sprint(last.Number))...)
	tool.succeeds("NOT fenced", append(promote, "--no-fence")...)
	check(t, <-ended)
	client, err := kit.Dial(standby.ctx, standby.Cluster)
	check(t, err)
	if books := standby.settle(client); !maps.Equal(books, k.books) {
		t.Fatalf("the standby has\n%v, and the clerks were told\n%v", books, k.books)
	}

	check(t, os.Rename(store.String()+".away", store.String()))
	tool.succeeds("The archive is fenced", promote...)
	if err := live.admin.Archive(live.ctx, store, fleet.ArchiveOptions{}); !errors.Is(err, timeline.ErrFenced) {
		t.Fatalf("the old fleet's archiver ends with %v", err)
	}
}

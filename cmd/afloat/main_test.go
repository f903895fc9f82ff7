package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/afloat-raft/afloat"
	"github.com/afloat-raft/afloat/fleet"
)

func TestEveryCommandHasExamplesWhoseFlagsExist(t *testing.T) {
	eachCommand(rootCommand(), func(cmd *cobra.Command) {
		if cmd.Short == "" || !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s lacks a summary, or an example of itself", cmd.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(cmd.Example, "\\\n", "")) {
			words := strings.Fields(line)
			if len(words) == 0 || words[0] != "afloat" {
				continue
			}
			if end := slices.IndexFunc(words, func(w string) bool { return w == "|" || w == "&&" || w == "#" }); end >= 0 {
				words = words[:end]
			}
			shown, args, err := rootCommand().Find(words[1:])
			if err == nil {
				err = errors.Join(shown.ParseFlags(args), shown.ValidateRequiredFlags())
			}
			if err != nil {
				t.Errorf("the example %q does not work: %v", line, err)
			}
		}
	})
}

func TestAMistypedCommandFails(t *testing.T) {
	for _, line := range []string{"rolout", "rollout forwards", "host drian", "local up extra --dir x", "storage migrate --host 1"} {
		root := rootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(strings.Fields(line))
		if root.Execute() == nil {
			t.Errorf("afloat %s succeeded", line)
		}
	}
}

func TestTheCommandLineOverridesTheConfigFile(t *testing.T) {
	parse := func(config string, args ...string) (s hostSettings, err error) {
		file, flags := filepath.Join(t.TempDir(), "host.json"), pflag.NewFlagSet("", pflag.ContinueOnError)
		s.declare(flags)
		err = errors.Join(os.WriteFile(file, []byte(config), 0o600), flags.Parse(args), setFlagsFrom(file, flags))
		return s, err
	}
	s, err := parse(`{"id": 1000000, "zone": "a", "join": ["x:1", "y:2"], "keep-log": "2MiB", "pacing": false, "drain-timeout": "3s"}`,
		"--zone", "b", "--pacing-floor", "48MiB")
	if err != nil || s.config.ID != 1_000_000 || s.self.Zone != "b" || !slices.Equal(s.join, []string{"x:1", "y:2"}) ||
		s.config.KeepLogBytes != 2<<20 || s.pacing || s.drainTimeout != 3*time.Second || s.config.Budget.MinBytesPerSecond != 48<<20 {
		t.Errorf("got %+v, %v", s, err)
	}
	for _, bad := range []string{`{"zoen": "a"}`, `{"id": "one"}`, `[]`} {
		if _, err := parse(bad); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}

func TestProgressShowsBytesRateAndTimeLeft(t *testing.T) {
	got := progressLine(afloat.StorageStatus{Stage: afloat.StorageCopying, DoneBytes: 1 << 30, TotalBytes: 4 << 30, BytesPerSecond: 50 << 20})
	if want := "copying   [=====               ]  25%  1.0 GiB of 4.0 GiB  50 MiB/s  1m2s left"; got != want {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestAFailedBackupLeavesTheLastOneAlone(t *testing.T) {
	dir, cmd := t.TempDir(), &cobra.Command{}
	cmd.SetOut(io.Discard)
	for _, outcome := range []error{nil, io.ErrUnexpectedEOF} {
		err := writeWhole(cmd, dir+"/backup", func(w io.Writer) error {
			io.WriteString(w, map[bool]string{true: "whole", false: "half"}[outcome == nil])
			return outcome
		})
		files, _ := os.ReadDir(dir)
		if kept, _ := os.ReadFile(dir + "/backup"); !errors.Is(err, outcome) || string(kept) != "whole" || len(files) != 1 {
			t.Fatalf("got %v, with %q in the backup, and the files %v", err, kept, files)
		}
	}
}

func TestABackupThatLacksGroupsIsKeptAndFailsAndReplacesNoOther(t *testing.T) {
	path, cmd := t.TempDir()+"/backup", &cobra.Command{}
	for _, file := range []string{path, path + ".incomplete", path + ".incomplete-2"} {
		err := writeWhole(cmd, path, func(w io.Writer) error {
			io.WriteString(w, file)
			return fmt.Errorf("group 7: %w", afloat.ErrPartialBackup)
		})
		first, _ := os.ReadFile(path)
		kept, _ := os.ReadFile(file)
		if said := fmt.Sprint(err); !strings.Contains(said, "group 7") || !strings.Contains(said, file) || string(kept) != file || string(first) != path {
			t.Fatalf("got %v, with %q in %s and %q in the first backup", err, kept, file, first)
		}
	}
}

func TestAnExportKeepsTheFileThatItWouldReplace(t *testing.T) {
	dir := t.TempDir()
	store, runtime, out := filepath.Join(dir, "store"), filepath.Join(dir, "run"), filepath.Join(dir, "backup")
	empty, err := afloat.Start(afloat.Config{ID: 1, Dir: store, RuntimeDir: runtime, Listen: "127.0.0.1:0", Insecure: true, Kinds: []afloat.Kind{fleet.DirectoryKind()}})
	if err == nil {
		err = errors.Join(empty.Close(), os.WriteFile(out, []byte("the only copy"), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	root := rootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"store", "export", "--data", store, "--runtime-dir", runtime, "--out", out})
	err = root.Execute()
	if kept, _ := os.ReadFile(out + ".earlier"); err != nil || string(kept) != "the only copy" {
		t.Fatalf("got %v, and %q was kept", err, kept)
	}
}

// The hosts have lost their volumes, and someone has run `afloat init` again. The new cluster is whole, and holds nothing of the old one.
func TestABackupOfAnotherClusterKeepsTheFileThatItWouldReplace(t *testing.T) {
	path, cmd := filepath.Join(t.TempDir(), "backup"), &cobra.Command{}
	cmd.SetOut(io.Discard)
	backUpTwice := func() []byte {
		dir := t.TempDir()
		h, err := afloat.Start(afloat.Config{
			ID: 1, Dir: filepath.Join(dir, "store"), RuntimeDir: filepath.Join(dir, "run"), Listen: "127.0.0.1:0", Insecure: true, Kinds: []afloat.Kind{fleet.DirectoryKind()},
		})
		if err != nil {
			t.Fatal(err)
		}
		backUp := func(w io.Writer) error { return h.Storage().BackupWith(w, nil) }
		if err := errors.Join(h.Init(t.Context()), writeWhole(cmd, path, backUp), writeWhole(cmd, path, backUp), h.Close()); err != nil {
			t.Fatal(err)
		}
		written, _ := os.ReadFile(path)
		return written
	}
	old, current := backUpTwice(), backUpTwice()
	files, _ := os.ReadDir(filepath.Dir(path))
	if kept, _ := os.ReadFile(path + ".earlier"); !bytes.Equal(kept, old) || bytes.Equal(current, old) || len(files) != 2 {
		t.Fatalf("the old cluster's backup was %q, and %q is kept, among the files %v", old, kept, files)
	}
}

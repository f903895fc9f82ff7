package pebble

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/disk"
)

// logOf returns the first log of a new instance, after so many commits that each have two updates.
func logOf(t *testing.T, commits int) []byte {
	sim := disk.NewSim(1)
	b, err := Driver().Open(backend.Options{Dir: "/p", Instance: 7, Create: true, FS: sim})
	for n := 0; n < commits && err == nil; n++ {
		err = b.Apply(backend.Batch{Updates: []backend.Update{{Group: 1, State: &backend.State{Group: 1}}, {Group: 2, State: &backend.State{Group: 2}}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	_ = b.Close() // which syncs
	log, err := disk.ReadFile(sim, "/p/db/000002.log")
	if err != nil {
		t.Fatal(err)
	}
	return log
}

// Replayed among newer commits, such parts would take a group back.
func TestASalvageTakesNoPartThatALaterCommitHasOutdated(t *testing.T) {
	sound := logOf(t, 3)
	own, _ := wholeCommits(sound, 2, 7)
	spoil := func(log []byte, commits ...int) []byte {
		log = bytes.Clone(log)
		for _, n := range commits {
			copy(log[own[n-1].end-4:], "lost")
		}
		return log
	}
	old, lastOnly := spoil(sound, 1, 2, 3)[:own[1].end], sound[own[1].end:]
	for name, tc := range map[string]struct {
		logs [][]byte
		want string
	}{
		"a damaged commit":                  {[][]byte{spoil(sound, 2)}, "[1 whole 2 in parts 3 whole]"},
		"a damaged first commit":            {[][]byte{spoil(sound, 1)}, "[1 in parts 2 whole 3 whole]"},
		"no sound commit":                   {[][]byte{spoil(sound, 1, 2, 3)}, "[1 in parts 2 in parts 3 in parts]"},
		"the rest of the file's last use":   {[][]byte{slices.Concat(lastOnly, old[1:])}, "[3 whole]"},
		"only that rest":                    {[][]byte{old[1:]}, "[]"},
		"a torn commit that was made again": {[][]byte{spoil(sound, 3), lastOnly}, "[1 whole 2 whole 3 whole]"},
	} {
		sim := disk.NewSim(1)
		v := salvager{instance: newInstance(backend.Options{Instance: 7, FS: sim}, defaultSettings, readings{})}
		var commits []commit
		for n, log := range tc.logs {
			path := filepath.Join("/", fmt.Sprint(n))
			err := disk.ReplaceFile(sim, path, log)
			if err == nil {
				commits, err = v.appendCommits(commits, path, 2)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		var got []string
		for _, c := range slices.SortedFunc(slices.Values(commits), byNumber) {
			got = append(got, fmt.Sprint(c.number, map[bool]string{true: " whole", false: " in parts"}[c.batch != nil]))
		}
		if fmt.Sprint(got) != tc.want {
			t.Errorf("%s: got %v, want %s", name, got, tc.want)
		}
	}
}

package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/afloat-raft/afloat"
)

func newRegistry() *registry { return DirectoryKind().New(DirectoryGroup).(*registry) }

// script returns testdata/directory.txt as pairs of a command and its answer. The last pair is the snapshot.
func script(t testing.TB) (pairs [][2]string) {
	data, err := os.ReadFile("testdata/directory.txt")
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	for line := range strings.Lines(string(data)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	for ; len(lines) > 1; lines = lines[2:] {
		pairs = append(pairs, [2]string{lines[0], lines[1]})
	}
	return pairs
}

func snapshotOf(t testing.TB, m afloat.StateMachine) string {
	var b bytes.Buffer
	if err := m.Snapshot(afloat.Point{})(&b); err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(b.String())
}

// Replicas of every release apply these bytes, so neither they nor their meaning may change.
func TestTheDirectoryFollowsItsGoldenScript(t *testing.T) {
	m := newRegistry()
	for _, pair := range script(t) {
		got := snapshotOf(t, m)
		if m = newRegistry(); m.Restore(afloat.Point{}, strings.NewReader(got)) != nil { // so that every step is carried by a snapshot
			t.Fatalf("cannot restore %s", got)
		}
		if pair[0] != "snapshot" {
			var cmd command
			err := json.Unmarshal([]byte(pair[0]), &cmd)
			if again, _ := json.Marshal(cmd); err != nil || string(again) != pair[0] {
				t.Errorf("%s\nis now written as\n%s (%v)", pair[0], again, err)
			}
			got = outline(m.run([]byte(pair[0])))
		}
		if got != pair[1] {
			t.Errorf("%s\ngot  %s\nwant %s", pair[0], got, pair[1])
		}
	}
}

func outline(answer []byte) string {
	h, _ := parseHead(answer)
	outcome := "ok"
	if h.Fault != nil {
		outcome = strings.TrimSpace("failed " + h.Fault.Code)
	}
	data, _ := json.Marshal([]any{outcome, h.Version, h.Claim.Epoch, h.Claim.Beat, h.Claim.Hosts})
	return string(data)
}

func FuzzDirectoryCommand(f *testing.F) {
	pairs := script(f)
	for _, pair := range pairs {
		f.Add([]byte(pair[0]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m := newRegistry()
		if err := m.Restore(afloat.Point{}, strings.NewReader(pairs[len(pairs)-1][1])); err != nil {
			t.Fatal(err)
		}
		m.run(data)
		if err := newRegistry().Restore(afloat.Point{}, strings.NewReader(snapshotOf(t, m))); err != nil {
			t.Fatalf("the command left a state that cannot be restored: %v", err)
		}
	})
}

func FuzzFiles(f *testing.F) {
	c := Cluster{Hosts: hostsIn(3, 3), Groups: 2}
	for _, seed := range []any{c, c.draft(), registry{Directory: c.draft().next()}} {
		data, _ := json.Marshal(seed)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = newRegistry().Restore(afloat.Point{}, bytes.NewReader(data))
		if dir, err := parseDirectory(data, "afloat"); err == nil {
			splitWaves(dir.Hosts, dir.all())
		}
		if c, err := parseCluster(data); err == nil && c.Groups < 1000 {
			if err := c.draft().validate(); err != nil {
				t.Fatalf("a valid cluster file founds an invalid directory: %v", err)
			}
		}
	})
}

func FuzzAdminBodies(f *testing.F) {
	f.Add([]byte(`{"epoch":1,"boot":"7","group":2,"add":[4]}`))
	f.Add(newRegistry().head(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parseHead(data)
		r := httptest.NewRequestWithContext(t.Context(), "POST", "/v1/drain", bytes.NewReader(data))
		r.Header.Set("Content-Type", "application/json")
		if err := readBody(r, maxOrderBytes, new(order)); err != nil && !errors.Is(err, ErrRefused) {
			t.Fatalf("a bad order would be sent again: %v", err)
		}
	})
}

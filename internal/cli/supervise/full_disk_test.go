package supervise

import (
	"os"
	"path/filepath"
	"testing"
)

// blockReplacing stands for a full disk: no new file can take the place of this one, but it can be written over.
func (s *stage) blockReplacing(t *testing.T, name string) {
	if err := os.MkdirAll(filepath.Join(s.dir, name+".tmp", "full"), 0o700); err != nil {
		t.Fatal(err)
	}
}

func TestAHostStartsThoughItsPidfileCannotBeWritten(t *testing.T) {
	s := newStage(t, "echo up >&3", "")
	s.blockReplacing(t, "pid")
	if err := Run(t.Context(), s.Options); err != nil || s.read("starts") != "v1" {
		t.Errorf("started %q: %v", s.read("starts"), err)
	}
}

func TestAPidfileThatCannotBeReplacedDoesNotNameTheLastProcess(t *testing.T) {
	s := newStage(t, "for i in $(seq 600); do [ $(cat pid) = $$ ] && exit; sleep 0.1; done; exit 1", "")
	s.blockReplacing(t, "pid")
	if err := os.WriteFile(s.PIDFile, []byte("123456789\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Run(t.Context(), s.Options); err != nil {
		t.Error(err)
	}
}

func TestTheWayBackIsRememberedOnAFullDisk(t *testing.T) {
	s := newStage(t, "echo up >&3", "echo up >&3; echo next v1 >&3")
	s.Releases[1].Name = "v2-with-a-longer-name"
	if err := s.remember(s.Releases[1]); err != nil {
		t.Fatal(err)
	}
	s.blockReplacing(t, "release")
	if err := Run(t.Context(), s.Options); err != nil || s.read("starts") != "v2 v1" || s.read("release") != "v1" {
		t.Errorf("started %q and remembered %q: %v", s.read("starts"), s.read("release"), err)
	}
}

func TestAReleaseIsRememberedOnceThereIsRoom(t *testing.T) {
	s := newStage(t, "echo up >&3; sleep 0.5; rm -r release.tmp; for i in $(seq 100); do [ -e release ] && exit; sleep 0.1; done", "")
	s.blockReplacing(t, "release")
	if err := Run(t.Context(), s.Options); err != nil || s.read("release") != "v1" {
		t.Errorf("remembered %q: %v", s.read("release"), err)
	}
}

package afloat

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoStoreBeneathAVolumeThatIsNotMountedIsAcceptedOrFoundsACluster(t *testing.T) {
	point, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	point += "/data volume"
	entry, fstab, mounts := "UUID=1 "+strings.ReplaceAll(point, " ", `\040`)+"/ ext4 nofail 0 2\n", t.TempDir()+"/fstab", t.TempDir()+"/mounts"
	defer func(wanted, present string) { wantedMounts, presentMounts = wanted, present }(wantedMounts, presentMounts)
	wantedMounts, presentMounts = fstab, mounts
	tables := func(wanted, present string) {
		const root = "/dev/vda / ext4 defaults 0 1\n"
		if err := errors.Join(os.WriteFile(fstab, []byte(root+"/dev/vdc none swap sw\n"+wanted), 0o600), os.WriteFile(mounts, []byte(root+present), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	h, err := Start(Config{ID: 1, Dir: point + "/store", RuntimeDir: t.TempDir(), Kinds: []Kind{{Name: "unused", New: func(GroupID) StateMachine { return nil }}}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()

	tables(entry, "")
	for _, err := range []error{h.Init(t.Context()), h.Accept(t.Context()), h.AcceptOld(t.Context())} {
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "not mounted") {
			t.Errorf("beneath a missing volume, the call returns %v", err)
		}
	}
	for _, sound := range [][2]string{{"#" + entry, ""}, {strings.Replace(entry, "volume/", "vol", 1), ""}, {entry, strings.Replace(entry, "/ ext4", " ext4", 1)}} {
		tables(sound[0], sound[1])
		if err := h.Accept(t.Context()); err != nil {
			t.Errorf("with the tables %q: %v", sound, err)
		}
	}
}

func TestOnlyTheDeepestVolumeAboveAStoreMustBeMounted(t *testing.T) {
	inner, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	outer := filepath.Dir(inner)
	entry := func(point string) string { return "volume " + point + " ext4 nofail 0 2\n" }
	for _, wanted := range []string{entry(outer) + entry(inner), entry(inner) + entry(outer)} {
		for mounted, want := range map[string]string{inner: "", outer: inner, "/": inner} {
			if got := missingVolume(inner, wanted, entry(mounted)); got != want {
				t.Errorf("with only %s mounted, %q is missing, want %q", mounted, got, want)
			}
		}
	}
}

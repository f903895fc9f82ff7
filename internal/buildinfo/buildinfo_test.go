package buildinfo

import (
	"regexp"
	"runtime/debug"
	"testing"
)

func TestABuildIsNamedByTheBestEvidenceOfItsSource(t *testing.T) {
	const commit = "a6566c3d0123456789abcdef0123456789abcdef"
	for _, c := range []struct {
		revision, modified, stamp, version string
		want                               string
		exact                              bool
	}{
		{revision: commit, modified: "false", stamp: "1111111", version: "v1.2.3", want: "a6566c3", exact: true},
		{revision: commit, modified: "true", want: "a6566c3"},
		{stamp: "1111111", version: "(devel)", want: "1111111", exact: true},
		{stamp: "1111111-dirty", want: "1111111"},
		{version: "v1.2.3", want: "v1.2.3", exact: true},
		{version: "(devel)", want: "unknown"},
		{want: "unknown"},
	} {
		info := &debug.BuildInfo{
			Main:     debug.Module{Version: c.version},
			Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: c.revision}, {Key: "vcs.modified", Value: c.modified}},
		}
		if got, exact := describe(info, c.stamp); got != c.want || exact != c.exact {
			t.Errorf("%+v: got %q, exact: %v", c, got, exact)
		}
	}
}

func TestTheRunningProgramHasAFingerprint(t *testing.T) {
	if got := fingerprint(); !regexp.MustCompile(`^[0-9a-f]{8}$`).MatchString(got) {
		t.Errorf("it is %q", got)
	}
}

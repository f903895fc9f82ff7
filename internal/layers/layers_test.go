// Package layers has only tests: they hold the rules on who may import what.
package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/afloat-raft/afloat"

// tiers lists the folders from the top down. A package may import its own tier
// and those below it. A folder stands for all beneath it that is not listed itself.
var tiers = [][]string{
	{"cmd", "examples", "test", "internal/layers"},
	{"internal/cli", "internal/lab"},
	{"kv", "kit", "clients"},
	{"move", "switches"},
	{"route"},
	{"fleet", "afloattest"},
	{"rehearsal", "replay", "fleet/archive"},
	{"."},
	{"internal/fork"},
	{"internal/replica", "internal/store", "internal/transport", "certs"},
	{"internal/store/freshness"},
	{"internal/store/folder", "internal/store/record"},
	{"internal/machine"},
	{"internal/raft", "internal/wire"},
	{"internal/clock", "internal/leadership", "internal/runs"},
	{"internal/legacy", "internal/pebbledb", "internal/tombstones", "backend", "statemachine", "status"},
	{"disk"},
	{"internal/background", "internal/batching", "internal/jsonfile", "internal/lobby", "internal/rawtcp", "internal/buildinfo", "internal/field", "internal/onebit", "internal/starvation", "internal/vmclock", "internal/memnet", "internal/testenv", "internal/ticks", "internal/timerslack"},
}

// tier returns a package's depth, or -1 if it has none.
func tier(pkg string) int {
	for {
		if i := slices.IndexFunc(tiers, func(t []string) bool { return slices.Contains(t, pkg) }); i >= 0 {
			return i
		}
		slash := strings.LastIndex(pkg, "/")
		if slash < 0 {
			return -1
		}
		pkg = pkg[:slash]
	}
}

func under(pkg, folder string) bool { return pkg == folder || strings.HasPrefix(pkg, folder+"/") }

// relative returns the folder of one of our packages.
func relative(path string) (string, bool) {
	if path == module {
		return ".", true
	}
	return strings.CutPrefix(path, module+"/")
}

func list(t *testing.T, args ...string) []string {
	t.Helper()
	cmd := exec.Command("go", append([]string{"list"}, args...)...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("go list %v: %v", args, err)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

// imports maps each of our packages to those of ours that it imports, tests aside.
func imports(t *testing.T) map[string][]string {
	graph := map[string][]string{}
	for _, line := range list(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"/...") {
		paths := strings.Fields(line)
		from, _ := relative(paths[0])
		graph[from] = nil
		for _, path := range paths[1:] {
			if to, ours := relative(path); ours {
				graph[from] = append(graph[from], to)
			}
		}
	}
	return graph
}

func TestImportsPointDown(t *testing.T) {
	for from, all := range imports(t) {
		if tier(from) < 0 {
			t.Errorf("%s has no tier: give it one in this file", from)
		}
		for _, to := range all {
			if tier(to) >= 0 && tier(to) < tier(from) {
				t.Errorf("%s imports %s, which is above it", from, to)
			}
		}
	}
}

// plumbing lists the internal packages that kv and fleet may use. They handle sockets and JSON files, and
// import nothing of ours, so they give no access to the engine.
var plumbing = []string{"internal/jsonfile", "internal/lobby", "internal/rawtcp"}

func TestApplicationsNeedOnlyThePublicAPI(t *testing.T) {
	for from, all := range imports(t) {
		if slices.Contains(plumbing, from) && len(all) > 0 {
			t.Errorf("%s imports %v, so it is more than plumbing", from, all)
		}
		if !under(from, "kv") && !under(from, "fleet") && !under(from, "examples") {
			continue
		}
		for _, to := range all {
			if under(to, "internal") && (!slices.Contains(plumbing, to) || under(from, "examples")) {
				t.Errorf("%s imports %s, which no application could", from, to)
			}
		}
	}
}

var engines = []string{"github.com/cockroachdb/pebble", "go.etcd.io/bbolt"}

func forbid(t *testing.T, linked []string, folders ...string) {
	t.Helper()
	for _, folder := range folders {
		if i := slices.IndexFunc(linked, func(pkg string) bool { return under(pkg, folder) }); i >= 0 {
			t.Errorf("it links %s", linked[i])
		}
	}
}

func TestTheLibraryLinksNoEngineCommandLineOrWebServer(t *testing.T) {
	linked := list(t, "-deps", module)
	forbid(t, linked, engines...)
	forbid(t, linked, "github.com/spf13", "github.com/charmbracelet", "github.com/prometheus", "net/http")
}

func TestAHostLinksNoClientOfBucketsAndNoEncryptionOfBackups(t *testing.T) {
	forbid(t, list(t, "-deps", module, module+"/fleet", module+"/kit", module+"/kv", module+"/replay"), "github.com/minio/minio-go", "filippo.io/age")
}

func TestTheProgramLinksNoBrowserDriver(t *testing.T) {
	forbid(t, list(t, "-deps", module+"/cmd/afloat"), "github.com/chromedp")
}

func TestTheShippedProgramsLinkNoLaboratory(t *testing.T) {
	for _, tags := range []string{"", "afloat_v1"} {
		forbid(t, list(t, "-deps", "-tags", tags, module+"/cmd/afloat"),
			module+"/internal/lab", module+"/internal/wire/wiretest",
			module+"/afloattest", module+"/internal/testenv", module+"/backend/backendtest")
	}
}

func TestOnlyTheNewReleaseLinksWhatIsNew(t *testing.T) {
	novelties := append([]string{module + "/internal/wire/v2"}, engines...)
	forbid(t, list(t, "-deps", "-tags", "afloat_v1", module+"/cmd/afloat"), novelties...)

	linked := list(t, "-deps", module+"/cmd/afloat")
	for _, folder := range novelties {
		if !slices.ContainsFunc(linked, func(pkg string) bool { return under(pkg, folder) }) {
			t.Errorf("the new release does not link %s, so its absence from the old one shows nothing", folder)
		}
	}
}

// An alias of an internal type shows no field in go doc.
func TestNoPublicTypeIsAnAliasOfAnInternalOne(t *testing.T) {
	for _, pkg := range list(t, "-f", `{{if ne .Name "main"}}{{.ImportPath}} {{.Dir}} {{join .GoFiles " "}}{{end}}`, module+"/...") {
		words := strings.Fields(pkg)
		if strings.Contains(words[0], "/internal/") {
			continue
		}
		for _, name := range words[2:] {
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(words[1], name), nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for spec := range ast.Preorder(file) {
				if spec, ok := spec.(*ast.TypeSpec); ok && spec.Name.IsExported() && isInternal(file, spec.Type) {
					t.Errorf("%s.%s is declared in an internal package", words[0], spec.Name)
				}
			}
		}
	}
}

func isInternal(file *ast.File, typ ast.Expr) bool {
	qualifier, _, qualified := strings.Cut(types.ExprString(typ), ".")
	return qualified && slices.ContainsFunc(file.Imports, func(i *ast.ImportSpec) bool {
		return strings.Contains(i.Path.Value, "/internal/") && strings.HasSuffix(i.Path.Value, "/"+qualifier+`"`)
	})
}

package tools

import (
	"go/ast"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// This file checks two habits of handling errors that no linter knows. It reads the code that ships.

var (
	// changesSomething matches the calls at which a step gets a lasting effect: on a disk, a process or another host.
	changesSomething = regexp.MustCompile(`^(os|disk|folder|bufio|syscall|bbolt|pebble|exec|http)\.` +
		`(Sync|SyncDir|Rename|Remove|RemoveAll|Truncate|WriteAt|WriteFile|Flush|MkdirAll|Symlink|Setuid|Setgid|Put|Start|Do)$`)
	// releases matches the functions that must run even after a failure.
	releases = regexp.MustCompile(`\.([cC]lose\w*|release|Shutdown|removePID)$`)
	// notShipped matches the packages that only test or measure.
	notShipped = regexp.MustCompile(`/(test|lab|bench|backendtest|testenv|afloat-lab)(/|$)`)
	// keepsEvidence matches the packages whose files say what a disk may be trusted with.
	keepsEvidence = regexp.MustCompile(`/(internal/store|backend)(/|$)`)
)

func TestNoFailureIsPassedOver(t *testing.T) {
	shipped := loadShipped(t, ".", "hashicorp")
	steps := findSteps(shipped)
	for _, p := range shipped {
		for _, file := range p.Syntax {
			for node := range ast.Preorder(file) {
				if step := steps.afterAFailure(p.TypesInfo, node); step != nil && commentBeside(p.Fset, file, step) != meant {
					t.Errorf("%v: %s runs although an earlier argument has failed; check that error first, or end the line with the comment %q",
						p.Fset.Position(step.Pos()), types.ExprString(step.Fun), meant)
				}
				if keepsEvidence.MatchString(p.PkgPath) && dropsErrorOfRead(p.TypesInfo, node) && commentBeside(p.Fset, file, node) == "" {
					t.Errorf("%v: a file that cannot be read would count as absent; handle the error, or say beside it why that is the safe case", p.Fset.Position(node.Pos()))
				}
			}
		}
	}
}

func loadShipped(t *testing.T, modules ...string) (shipped []*packages.Package) {
	for _, module := range modules {
		config := &packages.Config{Mode: packages.LoadSyntax, Dir: filepath.Join("../..", module), Env: append(os.Environ(), "CGO_ENABLED=0")}
		loaded, err := packages.Load(config, "./...")
		if err != nil || packages.PrintErrors(loaded) > 0 || len(loaded) == 0 {
			t.Fatalf("could not load the module %s: %v", module, err)
		}
		shipped = append(shipped, slices.DeleteFunc(loaded, func(p *packages.Package) bool { return notShipped.MatchString(p.PkgPath) })...)
	}
	return shipped
}

// steps has the full names of the functions that have a lasting effect, themselves or through the functions that they call.
// Calls through function values, and through interfaces that changesSomething does not name, are not followed.
type steps map[string]bool

func findSteps(all []*packages.Package) steps {
	found := steps{}
	for known := -1; known < len(found); {
		known = len(found)
		for _, p := range all {
			for _, file := range p.Syntax {
				for _, declaration := range file.Decls {
					if f, ok := declaration.(*ast.FuncDecl); ok && found.within(p.TypesInfo, f) != nil {
						found[p.TypesInfo.Defs[f.Name].(*types.Func).FullName()] = true
					}
				}
			}
		}
	}
	return found
}

// within returns the first call below a node that has a lasting effect, or nil.
func (s steps) within(info *types.Info, node ast.Node) *ast.CallExpr {
	for inner := range ast.Preorder(node) {
		call, ok := inner.(*ast.CallExpr)
		if !ok {
			continue
		}
		callee, ok := typeutil.Callee(info, call).(*types.Func)
		if name := nameOf(info, call); ok && !releases.MatchString(name) && (s[callee.Origin().FullName()] || changesSomething.MatchString(name)) {
			return call
		}
	}
	return nil
}

// afterAFailure finds a step in a later argument of errors.Join or cmp.Or. Such arguments look like steps that end at
// the first failure, but Go evaluates them all.
func (s steps) afterAFailure(info *types.Info, node ast.Node) *ast.CallExpr {
	call, ok := node.(*ast.CallExpr)
	if !ok || len(call.Args) < 2 || !isError(info.TypeOf(call)) || !slices.Contains([]string{"errors.Join", "cmp.Or"}, nameOf(info, call)) {
		return nil
	}
	rest := call.Args[1:]
	if isFixedError(info, call.Args[0]) {
		rest = rest[1:]
	}
	for _, arg := range rest {
		if step := s.within(info, arg); step != nil {
			return step
		}
	}
	return nil
}

// isFixedError reports whether an expression only describes a failure, and so is not the outcome of a step.
func isFixedError(info *types.Info, e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.CallExpr:
		return nameOf(info, e) == "errors.New"
	case *ast.Ident:
		return info.Uses[e].Pkg() != nil && info.Uses[e].Parent() == info.Uses[e].Pkg().Scope()
	}
	return false
}

// meant marks a step that has to run in any case, such as a clean-up.
const meant = "// even after a failure"

// commentBeside returns the comment at the end of a node's first line, or "".
func commentBeside(fset *token.FileSet, file *ast.File, node ast.Node) string {
	for _, c := range file.Comments {
		if fset.Position(c.Pos()).Line == fset.Position(node.Pos()).Line {
			return c.List[0].Text
		}
	}
	return ""
}

// dropsErrorOfRead finds `b, _ := ReadFile(...)`.
func dropsErrorOfRead(info *types.Info, node ast.Node) bool {
	assignment, ok := node.(*ast.AssignStmt)
	if !ok || len(assignment.Lhs) != 2 || types.ExprString(assignment.Lhs[1]) != "_" {
		return false
	}
	call, ok := assignment.Rhs[0].(*ast.CallExpr)
	return ok && slices.Contains([]string{"disk.ReadFile", "folder.ReadFile", "os.ReadFile", "store.readEvidence", "folder.ReadEvidence"}, nameOf(info, call))
}

func isError(t types.Type) bool { return types.Identical(t, types.Universe.Lookup("error").Type()) }

// nameOf returns the name of the called function or method after that of its package, such as "os.Close".
func nameOf(info *types.Info, call *ast.CallExpr) string {
	callee := typeutil.Callee(info, call)
	if callee == nil || callee.Pkg() == nil {
		return ""
	}
	return callee.Pkg().Name() + "." + callee.Name()
}

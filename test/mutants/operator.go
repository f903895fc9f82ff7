package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"go/ast"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// switches is added to each package that has mutations. The edits call its functions.
//
//go:embed switches.go.txt
var switches string

// uninteresting matches statements, such as logging and locking, whose removal says nothing about the quality of the
// checks.
var uninteresting = regexp.MustCompile(`^panic\(|(?i:log(ger)?(\(\))?)\.(Debug|Info|Warn|Error)\(|\.R?(Lock|Unlock)\(\)$`)

// makesError matches calls that only construct an error.
var makesError = regexp.MustCompile(`^(fmt\.Errorf|errors\.New)\(`)

// mutation is one small change to one function. It is compiled in together with
// all the others, and takes effect only in a process that is given its id.
type mutation struct {
	// id is a hash of the seed, the function and the change, so edits elsewhere leave it alone.
	id          string
	file        string
	line        int
	description string
	edits       []edit
}

// edit replaces the bytes from start up to end. An @ in its text stands for the mutation's id.
type edit struct {
	start, end int
	text       string
	// order sorts edits at one place, so that those of nested expressions nest too.
	order int
}

// These are the layers of edits. Of two edits that wrap the same bytes, the one in the later layer is outside.
const (
	innermost = iota
	swapped   // and the next, since an argument may be swapped with either neighbour
	_
	forced
	skipped
	outermost
	layers
)

// finder lists the mutations of one file.
type finder struct {
	*checked
	seed           int
	file, function string
	text           string
	positions      *token.File
	repeats        map[string]int
	found          []*mutation
}

// findMutations lists the mutations of the package in one of the tree's folders.
func findMutations(ctx context.Context, tree, folder string, seed int) (found []*mutation, err error) {
	pkg, err := load(ctx, filepath.Join(tree, folder))
	if err != nil {
		return nil, err
	}
	for _, syntax := range pkg.syntax {
		positions := pkg.files.File(syntax.Pos())
		text, err := os.ReadFile(positions.Name())
		if err != nil {
			return nil, err
		}
		file := filepath.Join(folder, filepath.Base(positions.Name()))
		f := finder{checked: pkg, seed: seed, file: file, text: string(text), positions: positions, repeats: map[string]int{}}
		for _, declaration := range syntax.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Name.Name != "String" {
				f.function = function.Name.Name
				f.returnEarly(function)
				ast.Inspect(function.Body, f.visit)
			}
		}
		found = append(found, f.found...)
	}
	return found, nil
}

func (f *finder) visit(node ast.Node) bool {
	if e, ok := node.(ast.Expr); ok && (f.info.Types[e].Value != nil || f.info.Types[e].IsType()) {
		return false // its parts must stay constant
	}
	switch n := node.(type) {
	case *ast.GenDecl:
		return n.Tok == token.VAR
	case *ast.ExprStmt:
		return !uninteresting.MatchString(f.source(n))
	case *ast.AssignStmt:
		f.wrongValues(n.Rhs...)
		f.skipCalls(n.Rhs...)
	case *ast.ReturnStmt:
		f.wrongValues(n.Results...)
		f.skipCalls(n.Results...)
	case *ast.KeyValueExpr:
		f.wrongValues(n.Value)
	case *ast.RangeStmt:
		f.stopAfterFirst(n)
	case *ast.IfStmt:
		if len(n.Body.List) == 1 && uninteresting.MatchString(f.source(n.Body.List[0])) {
			return false // an assertion, or a line for the log
		}
		f.force(n.Cond, false)
	case *ast.SwitchStmt:
		for _, clause := range n.Body.List {
			if conditions := clause.(*ast.CaseClause).List; n.Tag == nil && len(conditions) > 0 {
				f.force(conditions[0], false)
			}
		}
	case *ast.BlockStmt:
		f.skipEach(n.List)
	case *ast.CaseClause:
		f.skipEach(n.Body)
	case *ast.CommClause:
		f.skipEach(n.Body)
	case *ast.BinaryExpr:
		f.binary(n)
		f.wrongValues(n.X, n.Y)
	case *ast.CallExpr:
		if makesError.MatchString(f.source(n)) { // of its arguments, only the errors that it wraps decide anything
			f.wrongValues(slices.DeleteFunc(slices.Clone(n.Args), func(e ast.Expr) bool { return !isError(f.typeOf(e)) })...)
			return false
		}
		f.wrongValues(n.Args...)
		f.skipCalls(n.Args...)
		f.swapArguments(n)
		if name := f.source(n.Fun); (name == "min" || name == "max") && len(n.Args) == 2 {
			f.add(n, "min and max are swapped in", f.replace(n.Pos(), n.Lparen+1, "mutated_"+name+"(@, "))
		}
	}
	return true
}

func (f *finder) binary(n *ast.BinaryExpr) {
	call := func(function, description string) {
		operator := f.replace(n.X.End(), n.Y.Pos(), ", ")
		f.add(n, description, append(f.wrap(n, innermost, "mutated_"+function+"(@, ", ")"), operator)...)
	}
	switch n.Op {
	case token.LAND, token.LOR:
		for _, clause := range []ast.Expr{n.X, n.Y} {
			if inner, ok := clause.(*ast.BinaryExpr); !ok || inner.Op != n.Op {
				f.force(clause, n.Op == token.LAND)
			}
		}
	case token.LSS, token.LEQ, token.GTR, token.GEQ:
		names := map[token.Token]string{token.LSS: "lt", token.LEQ: "le", token.GTR: "gt", token.GEQ: "ge"}
		call(names[n.Op], "equality goes the other way in")
	case token.ADD, token.SUB:
		if f.source(n.Y) == "1" {
			call(map[token.Token]string{token.ADD: "plus", token.SUB: "minus"}[n.Op], "the 1 is left out of")
		}
	default:
	}
}

func (f *finder) force(condition ast.Expr, value bool) {
	f.add(condition, fmt.Sprintf("always %v:", value), f.wrap(condition, forced, "mutated_bool(@, ", fmt.Sprintf(", %v)", value))...)
}

// wrap puts text around a node.
func (f *finder) wrap(n ast.Node, layer int, before, after string) []edit {
	start, end := f.positions.Offset(n.Pos()), f.positions.Offset(n.End())
	size := layers*(end-start) + layer
	return []edit{{start, start, before, -size}, {end, end, after, size - 2*layers*len(f.text)}}
}

func (f *finder) replace(start, end token.Pos, text string) edit {
	return edit{f.positions.Offset(start), f.positions.Offset(end), text, 0}
}

func (f *finder) source(n ast.Node) string {
	return strings.Join(strings.Fields(f.text[f.positions.Offset(n.Pos()):f.positions.Offset(n.End())]), " ")
}

func (f *finder) add(n ast.Node, change string, edits ...edit) {
	description := fmt.Sprintf("%s: %s %s", f.function, change, f.source(n))
	f.repeats[description]++
	hash := sha256.Sum256(fmt.Append(nil, f.seed, f.file, description, f.repeats[description]))
	f.found = append(f.found, &mutation{fmt.Sprintf("%x", hash[:4]), f.file, f.positions.Line(n.Pos()), description, edits})
}

// weave returns the new text of each file that the mutations change or add, by its path.
func weave(tree string, mutations []*mutation) (map[string]string, error) {
	edits := map[string][]edit{}
	for _, m := range mutations {
		path := filepath.Join(tree, m.file)
		for _, e := range m.edits {
			e.text = strings.Replace(e.text, "@", "0x"+m.id, 1)
			edits[path] = append(edits[path], e)
		}
	}
	changed := map[string]string{}
	for path, list := range edits {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(list, func(a, b edit) int { return cmp.Or(a.start-b.start, a.order-b.order) })
		for _, e := range slices.Backward(list) {
			text = slices.Replace(text, e.start, e.end, []byte(e.text)...)
		}
		changed[path] = string(text)
		clause := regexp.MustCompile(`(?m)^package \w+\n`).FindString(changed[path])
		changed[filepath.Join(filepath.Dir(path), "mutation_switches.go")] = clause + switches
	}
	return changed, nil
}

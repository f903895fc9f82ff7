package main

import (
	"go/ast"
	"go/token"
	"strings"
)

// The mutations in this file leave out part of the work, and report success all the same.

// returnEarly adds, for each top-level statement of a function but the last, a mutation that returns zero values before
// it.
func (f *finder) returnEarly(function *ast.FuncDecl) {
	statements := function.Body.List
	for _, statement := range statements[:max(0, len(statements)-1)] {
		if zeros, ok := f.zeroResults(function, statement.Pos()); ok && !uninteresting.MatchString(f.source(statement)) {
			f.add(statement, "returns before", f.wrap(statement, outermost, "if mutated(@) { return "+zeros+" }; ", "")...)
		}
	}
}

// zeroResults returns the text of a function's zero results. It fails where a variable hides the name of their type.
func (f *finder) zeroResults(function *ast.FuncDecl, at token.Pos) (text string, ok bool) {
	if function.Type.Results == nil {
		return "", true
	}
	var zeros []string
	for _, result := range function.Type.Results.List {
		zero := "*new(" + f.source(result.Type) + ")"
		if !f.hasType(at, zero, f.info.TypeOf(result.Type)) {
			return "", false
		}
		for range max(1, len(result.Names)) {
			zeros = append(zeros, zero)
		}
	}
	return strings.Join(zeros, ", "), true
}

// stopAfterFirst makes a loop deal only with its first element.
func (f *finder) stopAfterFirst(loop *ast.RangeStmt) {
	f.add(loop.X, "only the first of", f.replace(loop.Body.Rbrace, loop.Body.Rbrace, "; if mutated(@) { break }\n"))
}

// skipCalls leaves out each call that returns only an error, and takes it to have succeeded.
func (f *finder) skipCalls(values ...ast.Expr) {
	for _, value := range values {
		if call, ok := value.(*ast.CallExpr); ok && isError(f.typeOf(call)) && !makesError.MatchString(f.source(call)) {
			f.add(call, "succeeds without", f.wrap(call, innermost, "mutated_call(@, func() error { return ", " })")...)
		}
	}
}

// skipEach leaves out each statement that declares nothing and does not jump.
func (f *finder) skipEach(statements []ast.Stmt) {
	for _, statement := range statements {
		switch s := statement.(type) {
		case *ast.ExprStmt, *ast.IncDecStmt, *ast.DeferStmt:
		case *ast.AssignStmt:
			if s.Tok == token.DEFINE {
				continue
			}
		default:
			continue
		}
		if !uninteresting.MatchString(f.source(statement)) {
			f.add(statement, "skipped:", f.wrap(statement, skipped, "if !mutated(@) { ", " }")...)
		}
	}
}

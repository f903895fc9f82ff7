package main

import (
	"context"
	"fmt"
	"go/ast"
	gobuild "go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// checked is a parsed and type-checked package. Its types say which expression may replace which.
type checked struct {
	files  *token.FileSet
	syntax []*ast.File
	pkg    *types.Package
	info   *types.Info
}

// load parses and checks the package in a folder. The go command supplies the types of its imports.
func load(ctx context.Context, folder string) (*checked, error) {
	list := exec.CommandContext(ctx, "go", "list", "-buildvcs=false", "-deps", "-export", "-f", "{{.ImportPath}} {{.Export}}")
	list.Dir, list.Stderr = folder, os.Stderr
	out, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("list the imports of %s: %w", folder, err)
	}
	compiled := map[string]string{}
	for line := range strings.Lines(string(out)) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		compiled[path] = file
	}
	found, err := gobuild.ImportDir(folder, 0)
	if err != nil {
		return nil, err
	}
	s := &checked{files: token.NewFileSet(), info: &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}}
	for _, name := range found.GoFiles {
		file, err := parser.ParseFile(s.files, filepath.Join(folder, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		s.syntax = append(s.syntax, file)
	}
	open := func(path string) (io.ReadCloser, error) { return os.Open(compiled[path]) }
	config := types.Config{Importer: importer.ForCompiler(s.files, "gc", open)}
	s.pkg, err = config.Check(found.Name, s.files, s.syntax, s.info)
	return s, err
}

package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"slices"
)

// The mutations in this file put a wrong value in the place of the right one, as a slip of the hand would.

// wrongValues mutates expressions whose values are read: each variable, field or constant is replaced by another of the
// same type that is declared nearby.
func (f *finder) wrongValues(values ...ast.Expr) {
	for _, value := range values {
		t := f.typeOf(value)
		if !plain(t) || !pure(value) {
			continue
		}
		for _, wrong := range f.neighbours(value) {
			if call, ok := f.picker(value, wrong); ok {
				f.add(value, wrong+" stands for", f.wrap(value, innermost, call, ", "+wrong+")")...)
				break
			}
		}
	}
}

// swapArguments exchanges neighbouring arguments of one type.
func (f *finder) swapArguments(call *ast.CallExpr) {
	for i := 1; i < len(call.Args) && !f.info.Types[call.Fun].IsBuiltin(); i++ {
		a, b := call.Args[i-1], call.Args[i]
		if t := f.typeOf(a); !plain(t) || !types.Identical(t, f.typeOf(b)) || !pure(a) || !pure(b) {
			continue
		}
		if pick, ok := f.picker(a, f.source(b)); ok {
			edits := append(f.wrap(a, swapped+i%2, pick, ", "+f.source(b)+")"), f.wrap(b, swapped+i%2, pick, ", "+f.source(a)+")")...)
			f.add(call, fmt.Sprintf("arguments %d and %d are swapped in", i, i+1), edits...)
		}
	}
}

// picker returns the start of a call that chooses between a value and a wrong one. ok is false if that would not
// compile at the value's place.
func (f *finder) picker(value ast.Expr, wrong string) (call string, ok bool) {
	name := types.TypeString(f.typeOf(value), func(p *types.Package) string {
		if p == f.pkg {
			return ""
		}
		return p.Name()
	})
	return "mutated_pick[" + name + "](@, ", f.hasType(value.Pos(), fmt.Sprintf("[]%s{%s}[0]", name, wrong), f.typeOf(value))
}

// hasType says whether some text is, at a place in the file, an expression of a type.
func (f *finder) hasType(at token.Pos, text string, want types.Type) bool {
	got, err := types.Eval(f.files, f.pkg, at, text)
	return err == nil && types.Identical(got.Type, want)
}

// neighbours returns what might have been written for a value, the nearest in the source first.
func (f *finder) neighbours(value ast.Expr) (texts []string) {
	var name *ast.Ident
	var prefix string
	switch v := value.(type) {
	case *ast.BasicLit:
		if v.Kind == token.INT {
			texts = append(texts, constant.BinaryOp(f.info.Types[v].Value, token.ADD, constant.MakeInt64(1)).String())
		}
		return texts
	case *ast.Ident:
		if opposite, ok := map[string]string{"true": "false", "false": "true"}[v.Name]; ok {
			return []string{opposite}
		}
		name = v
	case *ast.SelectorExpr:
		name, prefix = v.Sel, f.source(v.X)+"."
	default:
		return nil
	}
	right := f.info.Uses[name]
	others := f.declaredWith(right, value)
	distance := func(o types.Object) token.Pos { return max(o.Pos()-right.Pos(), right.Pos()-o.Pos()) }
	slices.SortStableFunc(others, func(a, b types.Object) int { return cmp.Compare(distance(a), distance(b)) })
	for _, o := range others {
		if o.Name() != right.Name() && types.Identical(o.Type(), right.Type()) {
			texts = append(texts, prefix+o.Name())
		}
	}
	return texts
}

// declaredWith returns the fields of a field's struct, the names of a global's package, or the locals that are in scope beside a local.
func (f *finder) declaredWith(o types.Object, use ast.Expr) (all []types.Object) {
	if o.Pkg() == nil {
		return nil
	}
	if selector, ok := use.(*ast.SelectorExpr); ok && o.Parent() == nil {
		owner := f.typeOf(selector.X)
		if pointer, ok := owner.Underlying().(*types.Pointer); ok {
			owner = pointer.Elem()
		}
		if fields, ok := owner.Underlying().(*types.Struct); ok {
			for field := range fields.Fields() {
				all = append(all, field)
			}
		}
		return all
	}
	scopes := []*types.Scope{o.Parent()}
	if o.Parent() != o.Pkg().Scope() {
		scopes = nil
		for s := f.pkg.Scope().Innermost(use.Pos()); s.Parent() != f.pkg.Scope(); s = s.Parent() {
			scopes = append(scopes, s)
		}
	}
	for _, s := range scopes {
		for _, name := range s.Names() {
			all = append(all, s.Lookup(name))
		}
	}
	return all
}

func (f *finder) typeOf(e ast.Expr) types.Type {
	if t := f.info.Types[e]; t.IsValue() && !t.IsNil() {
		return types.Default(t.Type)
	}
	return types.Typ[types.Invalid]
}

// plain says whether a type is a number, a string, a truth value, an error, or a struct of those.
func plain(t types.Type) bool {
	switch u := t.Underlying().(type) {
	case *types.Basic:
		return u.Kind() != types.Invalid
	case *types.Struct:
		return !slices.ContainsFunc(slices.Collect(u.Fields()), func(field *types.Var) bool { return !plain(field.Type()) })
	}
	return isError(t)
}

func isError(t types.Type) bool { return types.Identical(t, types.Universe.Lookup("error").Type()) }

// pure says whether an expression can be evaluated twice.
func pure(e ast.Expr) bool {
	for node := range ast.Preorder(e) {
		unary, _ := node.(*ast.UnaryExpr)
		if _, call := node.(*ast.CallExpr); call || unary != nil && unary.Op == token.ARROW {
			return false
		}
	}
	return true
}

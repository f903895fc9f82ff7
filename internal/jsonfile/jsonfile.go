// Package jsonfile reads JSON files that people edit. They may have comments, trailing commas and a byte
// order mark, and may be in UTF-16. An error names its line.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/tailscale/hujson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// File is a decoded file. Later checks of its values use it to add line numbers to their errors.
type File struct {
	text []byte
	root hujson.Value // it has no Value until it is needed
}

// Decode decodes data into *into, which must be a zero value. It refuses a key that has no matching field, or that an
// object has twice.
func Decode[T any](data []byte, into *T) (*File, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	f := &File{text: append(text, '\n')} // The last line may be a comment.
	// This is a fast path for plain JSON in which every key appears once, spelled as the struct has it. Building the
	// syntax tree takes ten times as long, and a host's processes read the list of all hosts five times for each start.
	if plain := new(T); reflect.TypeFor[T]().Kind() == reflect.Struct && jsonv2.Unmarshal(text, plain, jsonv2.RejectUnknownMembers(true)) == nil {
		*into = *plain
		return f, nil
	}
	if f.root, err = hujson.Parse(bytes.Clone(f.text)); err != nil {
		return nil, errors.New(strings.TrimPrefix(err.Error(), "hujson: "))
	}
	for v := range f.root.All() {
		if err := f.check(v); err != nil {
			return nil, err
		}
	}
	f.root.Standardize() // This keeps every offset.
	decoder := json.NewDecoder(bytes.NewReader(f.root.Pack()))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return nil, f.explain(err)
	}
	return f, nil
}

// At adds to an error the line of the value that a JSON pointer names, such as /hosts/2/raft, or else that of the nearest value around it.
func (f *File) At(pointer string, err error) error {
	if f.root.Value == nil {
		f.root, _ = hujson.Parse(bytes.Clone(f.text)) // It has been read as plain JSON.
	}
	for ; pointer != ""; pointer = pointer[:max(strings.LastIndex(pointer, "/"), 0)] {
		if v := f.root.Find(pointer); v != nil {
			return fmt.Errorf("line %d: %w", f.line(v.StartOffset), err)
		}
	}
	return err
}

func (f *File) line(offset int) int {
	return 1 + bytes.Count(f.text[:min(offset, len(f.text))], []byte("\n"))
}

// check refuses invalid UTF-8 and duplicate keys, which package json would silently accept.
func (f *File) check(v *hujson.Value) error {
	switch value := v.Value.(type) {
	case hujson.Literal:
		if !utf8.Valid(value) {
			return fmt.Errorf("line %d is not UTF-8; save the file in that encoding", f.line(v.StartOffset))
		}
	case *hujson.Object:
		seen := map[string]bool{}
		for i := range value.Members {
			name := &value.Members[i].Name
			key := strings.ToLower(keyOf(name))
			if seen[key] {
				return fmt.Errorf("line %d: %q is given twice", f.line(name.StartOffset), key)
			}
			seen[key] = true
		}
	}
	return nil
}

func keyOf(name *hujson.Value) string {
	literal, _ := name.Value.(hujson.Literal)
	return literal.String()
}

func (f *File) explain(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if wrong.Field == "" {
			return errors.New("it must hold one JSON object")
		}
		return fmt.Errorf("line %d: %s cannot be a JSON %s", f.line(int(wrong.Offset)), wrong.Field, wrong.Value)
	}
	// Package json names an unknown key, but not its position. The same key may be valid in another kind of object, so
	// its first occurrence at each depth is reported as a candidate.
	quoted, _ := strings.CutPrefix(err.Error(), "json: unknown field ")
	key, unquoteErr := strconv.Unquote(quoted)
	if unquoteErr != nil {
		return err
	}
	var lines []string
	for level := []hujson.Value{f.root}; len(level) > 0; {
		var line int
		if line, level = f.search(level, key); line != 0 {
			lines = append(lines, strconv.Itoa(line))
		}
	}
	return fmt.Errorf("line %s: unknown field %q", strings.Join(lines, " or "), key)
}

// search returns the first line on which an object among values has the key, or 0. It also returns the children of all
// the values.
func (f *File) search(values []hujson.Value, key string) (line int, inner []hujson.Value) {
	for _, v := range values {
		switch value := v.Value.(type) {
		case *hujson.Array:
			inner = append(inner, value.Elements...)
		case *hujson.Object:
			for i := range value.Members {
				member := &value.Members[i]
				if inner = append(inner, member.Value); line == 0 && keyOf(&member.Name) == key {
					line = f.line(member.Name.StartOffset)
				}
			}
		}
	}
	return line, inner
}

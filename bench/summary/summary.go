// Package summary owns summary.json, in which both benchmarks say which targets are met.
package summary

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
)

// Row is one target. Both figures are from the same run.
type Row struct {
	Name        string  `json:"name"`
	Ours        float64 `json:"ours"`
	Against     float64 `json:"against"`
	AgainstName string  `json:"against_name"`
	Unit        string  `json:"unit"`
	Met         bool    `json:"met"`
}

// Fixed is the AgainstName of a target that is a plain number.
const Fixed = "the target"

type file struct {
	Rows []Row `json:"rows"`
}

// Write replaces the file.
func Write(path string, rows []Row) error {
	text, err := json.MarshalIndent(file{rows}, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// Add is Write, but keeps the file's rows that have other names.
func Add(path string, rows []Row) error {
	var old file
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &old)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	kept := slices.DeleteFunc(old.Rows, func(old Row) bool {
		return slices.ContainsFunc(rows, func(r Row) bool { return r.Name == old.Name })
	})
	return Write(path, append(kept, rows...))
}

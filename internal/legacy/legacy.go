// Package legacy reads the two storage formats that came before the current one: those of the builds a6566c3 and
// 65a2d14.
//
// A store in such a format cannot be opened. It is only recognised, so that the error can name the format. An export of
// such a store is converted as it is imported. docs/internals/formats/earlier.md lists the differences.
package legacy

import (
	"strings"

	"github.com/afloat-raft/afloat/backend"
	"github.com/afloat-raft/afloat/internal/field"
)

// Format is a storage format, named by a build that wrote it.
type Format string

// The earlier formats, oldest first. They have the same magic numbers as the current one, and differ in their fields.
const (
	First  Format = "a6566c3"
	Second Format = "65a2d14"
)

// recordLayouts lists the fields of each format's STORE record after the magic number, in the notation of [skip].
var recordLayouts = map[Format]string{
	First:  "sns nnnn snsf snsf (snsf) fffff s n (sn)",
	Second: "sns nnnnnn nn (nnn) snsf snsf (snsf) ffffff sss n (sn)",
}

// OfRecord returns the earlier format that has exactly the given fields in its STORE record, if there is one.
func OfRecord(fields []byte) (Format, bool) {
	for _, format := range []Format{First, Second} {
		r := field.NewReader(fields)
		if skip(&r, recordLayouts[format]); r.End() == nil {
			return format, true
		}
	}
	return "", false
}

// skip reads past the fields of a layout, in which n is a number, f a flag, s a string, and parentheses enclose the items of a list.
func skip(r *field.Reader, layout string) {
	for layout != "" {
		kind := layout[0]
		switch layout = layout[1:]; kind {
		case 'n':
			r.Uint()
		case 'f':
			r.Bool()
		case 's':
			r.Bytes()
		case '(':
			var item string
			item, layout, _ = strings.Cut(layout, ")")
			for range r.Count(1) {
				skip(r, item)
			}
		}
	}
}

// firstIncarnation is given to every group of the first format, which had no incarnations. Every host's import must choose the same.
const firstIncarnation backend.Incarnation = 1

// decodeState decodes a replica's state in an earlier format. It inserts the fields that the current encoding has gained.
func (f Format) decodeState(old []byte) (backend.State, error) {
	r, current := field.NewReader(old), []byte(nil)
	keep := func(read func()) {
		from := len(old) - r.Len()
		read()
		current = append(current, old[from:len(old)-r.Len()]...)
	}
	keep(func() { skip(&r, "n") }) // the group
	if f == First {
		current = field.AppendUint(current, firstIncarnation)
	} else {
		keep(func() { skip(&r, "n") })
	}
	keep(func() { skip(&r, "s nnn") })       // the kind, since, removed and the standing
	current = append(current, 0, 0, 0, 0, 0) // no ticket
	keep(func() {
		skip(&r, "nn nn nn") // the term, the vote, the base and the snapshot's position
		for range r.Count(3) {
			const hasAddress = 4
			r.Uint()
			role := r.Uint()
			if r.Uint(); role&hasAddress != 0 {
				r.Bytes()
			}
		}
	})
	current = append(current, 0) // no seats
	if err := r.Err(); err != nil {
		return backend.State{}, err
	}
	return backend.DecodeState(append(current, r.Rest()...))
}

package record

import (
	"fmt"
	"slices"

	"github.com/afloat-raft/afloat/internal/field"
)

// extendedMagic begins a STORE record that ends with AnchorDir, which may be empty, and with extensions. A build that
// knows only on-disk format 1 refuses it, so only a store of format 2 may have lasting extensions.
const extendedMagic = "AFLOATSX"

// Extension is a field that a later build has added to the record. A build keeps the extensions that it does not know,
// and refuses the store if one of those is required. This build knows only copiesTag and restoringTag.
type Extension struct {
	Tag      string
	Required bool
	Value    string
}

func appendExtensions(b []byte, extensions []Extension) []byte {
	b = field.AppendUint(b, len(extensions))
	for _, e := range extensions {
		b = field.AppendBytes(field.AppendBool(field.AppendBytes(b, e.Tag), e.Required), e.Value)
	}
	return b
}

func readExtensions(in *field.Reader) (extensions []Extension) {
	for range in.Count(3) {
		extensions = append(extensions, Extension{string(in.Bytes()), in.Bool(), string(in.Bytes())})
	}
	return extensions
}

func (r *Record) checkExtensions() error {
	for _, e := range r.Extensions {
		if e.Required && e.Tag != copiesTag && e.Tag != restoringTag {
			return fmt.Errorf("%w: it needs a build that knows the extension %q", ErrFloor, e.Tag)
		}
	}
	return nil
}

// restoringTag names the required extension of a store that a restore is filling. It only bars earlier builds.
const restoringTag = "restoring"

// Restoring reports whether a restore is filling the store.
func (r *Record) Restoring() bool { return slices.ContainsFunc(r.Extensions, isRestoring) }

// SetRestoring sets what Restoring reports.
func (r *Record) SetRestoring(on bool) {
	if r.Extensions = slices.DeleteFunc(slices.Clone(r.Extensions), isRestoring); on {
		r.Extensions = append(r.Extensions, Extension{Tag: restoringTag, Required: true})
	}
}

func isRestoring(e Extension) bool { return e.Tag == restoringTag }

package fleet

import (
	"encoding/json"
	"maps"
)

// Extensions holds fields that later builds add, by name. A build preserves these unchanged, whereas it drops any other
// field that it does not know. Version 0.0.6 drops these too, so none may be set until the fleet directory is at
// protocol level 3. A field that a build must not ignore needs a feature level of its own.
type Extensions map[string]json.RawMessage

// with returns a copy of e with the fields in changes set, or deleted if their value is null. It returns nil if no
// field is left.
func (e Extensions) with(changes Extensions) Extensions {
	next := Extensions{}
	maps.Copy(next, e)
	maps.Copy(next, changes)
	if maps.DeleteFunc(next, func(_ string, value json.RawMessage) bool { return string(value) == "null" }); len(next) == 0 {
		return nil
	}
	return next
}

func (r *registry) extend(changes Extensions) error {
	next := r.Directory.next()
	next.Extensions = next.Extensions.with(changes)
	return r.install(next)
}

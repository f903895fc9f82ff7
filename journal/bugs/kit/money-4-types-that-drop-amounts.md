# money-4: accepted types stored an amount as 0

**Who found it.** A tester who wrote a card service on the kit.

**How it showed.** A field tagged `json:"-"`, a field beside an embedded `time.Time`, and fields of one name in embedded structs all read back as 0, with no error.

**The cause.** The declaration checked only kinds and unexported fields. The CBOR library follows the rules of `encoding/json`, which drop fields silently, and it calls a `MarshalBinary` that is only promoted from an embedded field.

**The fix.** `kit/storable.go` follows the library's rules, and refuses every type of which it would drop a part. Reading the library showed more such types, which are refused too: a struct that embeds itself, equal numbers under `keyasint`,
`omitzero` with an `IsZero` that ignores a field, a `MarshalBinary` without its inverse, and maps whose keys are times or pointers. No stored byte changes.
A tester of the fix found more under `omitzero`: a pointer to an amount of 0 came back as nil, and so did a type with its own encoding and `IsZero`. Those are refused too.

**The cost.** A program with such a type no longer starts. The changelog has the steps.

**The tests.** `TestATypeThatWouldLoseAFieldCannotBeDeclared`, and `TestAValueComesBackEqualOrItsTypeIsRefused`, which generates the types.

package kit

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

// The kit stores values as deterministic CBOR, so equal values have equal bytes. The decoder accepts all that the
// encoder can write, and fails on an unknown field instead of dropping it.
var (
	encoder = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339NanoUTC}.EncMode())
	decoder = must(cbor.DecOptions{
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, FieldNameMatching: cbor.FieldNameMatchingCaseSensitive, UTF8: cbor.UTF8DecodeInvalid,
		MaxNestedLevels: 1024, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	}.DecMode())
	// clientDecoder ignores unknown fields, so that a client which is older than the hosts can read their results and
	// events.
	clientDecoder = func() cbor.DecMode {
		o := decoder.DecOptions()
		o.ExtraReturnErrors = cbor.ExtraDecErrorNone
		return must(o.DecMode())
	}()
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("kit: %w", err))
	}
	return value
}

// codec encodes the values of one type.
type codec[T any] struct {
	shape shape
	// spares pools the values that are passed to reflection, which would otherwise escape to the heap on every call.
	spares sync.Pool
}

// newCodec returns the codec for T. It panics if some value of T would not survive encoding and decoding.
func newCodec[T any]() *codec[T] {
	if err := storable(reflect.TypeFor[T](), map[reflect.Type]bool{}); err != nil {
		panic(fmt.Sprintf("kit: %v cannot be stored: %v", reflect.TypeFor[T](), err))
	}
	return &codec[T]{shape: shapeOf(reflect.TypeFor[T](), 0), spares: sync.Pool{New: func() any { return new(T) }}}
}

func (c *codec[T]) borrow() *T { return c.spares.Get().(*T) } //nolint:forcetypeassert // nothing else is put there

// giveBack zeroes a borrowed value, puts it back in the pool, and returns what it held.
func (c *codec[T]) giveBack(spare *T) (value T) {
	value, *spare = *spare, value
	c.spares.Put(spare)
	return value
}

func (c *codec[T]) marshal(b []byte, value T) ([]byte, error) {
	if c.shape.plain {
		return c.shape.appendTo(b, unsafe.Pointer(&value), nil)
	}
	spare := c.borrow()
	*spare = value
	b, err := c.shape.appendTo(b, unsafe.Pointer(spare), unsafe.Pointer(spare))
	c.giveBack(spare)
	return b, err
}

// unmarshal decodes a value that shares no memory with data. It tries the fast path of shape.go first, and then the
// CBOR library.
func (c *codec[T]) unmarshal(library cbor.DecMode, data []byte) (T, error) {
	isWhole := func(rest []byte) bool { return rest != nil && len(rest) == 0 }
	var value T
	if c.shape.plain && isWhole(c.shape.read(data, unsafe.Pointer(&value), nil)) {
		return value, nil
	}
	spare := c.borrow()
	if !c.shape.plain && c.shape.kind != reflect.Invalid {
		if isWhole(c.shape.read(data, unsafe.Pointer(spare), unsafe.Pointer(spare))) {
			return c.giveBack(spare), nil
		}
		*spare = value
	}
	err := library.Unmarshal(data, spare)
	return c.giveBack(spare), err
}

// encodingError is the panic for a value that has no encoding, such as a time after the year 9999.
type encodingError struct{ error }

func (e encodingError) Unwrap() error { return e.error }

// errNoEncoding is the refusal for an [encodingError]. It is stored, so it must not depend on the library's version.
const errNoEncoding = Refusal("a value cannot be stored or sent: it holds a time outside the years 0 to 9999, or its own encoding has failed")

// encode appends a value's encoding to b, and panics if there is none. It panics in the handler, as version 0.1.0 does, so
// that a handler which recovers does the same on both. Otherwise [refusingUnencodable] ends the panic.
func (c *codec[T]) encode(b []byte, value T) []byte {
	b, err := c.marshal(b, value)
	if err != nil {
		panic(encodingError{fmt.Errorf("kit: %w", err)})
	}
	return b
}

// refusingUnencodable runs a handler that can refuse, and calls refuse if it has used a value that has no encoding.
func refusingUnencodable(run, refuse func()) {
	returned := false
	defer func() {
		if returned {
			return
		}
		failure := recover()
		if _, is := failure.(encodingError); !is {
			panic(failure)
		}
		refuse()
	}()
	run()
	returned = true
}

// check fails if data cannot be decoded.
func (c *codec[T]) check(data []byte) error {
	_, err := c.decode(data)
	return err
}

func (c *codec[T]) decode(data []byte) (value T, err error) {
	if value, err = c.unmarshal(decoder, data); err != nil {
		err = fmt.Errorf("this build's %v cannot hold what another has written: %w", c.shape.of, c.nameField(data, err))
	}
	return value, err
}

// nameField adds the name of an unknown field to the library's error, which gives only its position.
func (c *codec[T]) nameField(data []byte, err error) error {
	if !errors.As(err, new(*cbor.UnknownFieldError)) {
		return err
	}
	known, _ := c.unmarshal(clientDecoder, data)
	kept, _ := c.marshal(nil, known) // If either fails, no name is found.
	if name := lostField(data, kept); name != "" {
		return fmt.Errorf("it has no field %.100q: %w", name, err)
	}
	return err
}

// lostField returns the name of a field, at any depth, that the encoding written has and the encoding kept lacks, or
// "".
func lostField(written, kept []byte) string {
	var writtenFields, keptFields map[string]cbor.RawMessage
	if decoder.Unmarshal(written, &writtenFields) == nil && decoder.Unmarshal(kept, &keptFields) == nil {
		for _, name := range slices.Sorted(maps.Keys(writtenFields)) {
			if keptFields[name] == nil {
				return name
			} else if inner := lostField(writtenFields[name], keptFields[name]); inner != "" {
				return inner
			}
		}
	}
	var writtenItems, keptItems []cbor.RawMessage
	if decoder.Unmarshal(written, &writtenItems) == nil && decoder.Unmarshal(kept, &keptItems) == nil {
		for i := range min(len(writtenItems), len(keptItems)) {
			if inner := lostField(writtenItems[i], keptItems[i]); inner != "" {
				return inner
			}
		}
	}
	return ""
}

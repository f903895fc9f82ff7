package kit

import (
	"encoding"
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

// Equal values have equal bytes. All that can be encoded can be decoded, and nothing is dropped silently.
var (
	encoder = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339NanoUTC}.EncMode())
	decoder = must(cbor.DecOptions{
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, FieldNameMatching: cbor.FieldNameMatchingCaseSensitive, UTF8: cbor.UTF8DecodeInvalid,
		MaxNestedLevels: 1024, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32,
	}.DecMode())
	// clientDecoder lets a client that is older than the hosts read their results and events.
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
	// spares has values to work on, since one that reflection sees would otherwise be allocated each time.
	spares sync.Pool
}

// newCodec panics unless every value of a type comes back whole from its encoding.
func newCodec[T any]() *codec[T] {
	if err := storable(reflect.TypeFor[T](), map[reflect.Type]bool{}); err != nil {
		panic(fmt.Sprintf("kit: %v cannot be stored: %v", reflect.TypeFor[T](), err))
	}
	return &codec[T]{shape: shapeOf(reflect.TypeFor[T](), 0), spares: sync.Pool{New: func() any { return new(T) }}}
}

func (c *codec[T]) borrow() *T { return c.spares.Get().(*T) } //nolint:forcetypeassert // nothing else is put there

// giveBack returns what a spare held.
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

// unmarshal returns a value that shares nothing with the data.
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

// encode appends a value.
func (c *codec[T]) encode(b []byte, value T) []byte { return must(c.marshal(b, value)) }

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

// lostField returns the name of a field, at any depth, that one encoding has and the other lacks, or "".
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

type selfEncoding interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func storable(t reflect.Type, seen map[reflect.Type]bool) error {
	if seen[t] || reflect.PointerTo(t).Implements(reflect.TypeFor[selfEncoding]()) {
		return nil
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer, reflect.Uintptr, reflect.Complex64, reflect.Complex128:
		return fmt.Errorf("it holds a %v", t)
	case reflect.Map:
		if err := storable(t.Key(), seen); err != nil {
			return err
		}
		return storable(t.Elem(), seen)
	case reflect.Slice, reflect.Array, reflect.Pointer:
		return storable(t.Elem(), seen)
	case reflect.Struct:
		for f := range t.Fields() {
			if !f.IsExported() && (!f.Anonymous || f.Type.Kind() != reflect.Struct) {
				return fmt.Errorf("the field %s of %v is not exported", f.Name, t)
			}
			if err := storable(f.Type, seen); err != nil {
				return err
			}
		}
	}
	return nil
}

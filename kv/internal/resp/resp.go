// Package resp reads the Redis protocol in bounded memory. Replies are written with redcon's functions.
package resp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/tidwall/redcon"
)

// ErrProtocol means that the next command or reply cannot be found in the stream.
var ErrProtocol = errors.New("Protocol error") //nolint:staticcheck // clients match Redis's spelling

// OK and Nil are the two replies that have no content.
var OK, Nil = []byte("+OK\r\n"), []byte("$-1\r\n")

// Error returns an error reply. The first word of message says what kind it is.
func Error(message string) []byte { return redcon.AppendError(nil, message) }

// Bulk returns a bulk string reply with the given value.
func Bulk(value []byte) []byte {
	return redcon.AppendBulk(make([]byte, 0, len(value)+len("$1048576\r\n\r\n")), value)
}

// ErrorWord returns the first word of an error reply, and "" for any other reply.
func ErrorWord(reply []byte) string {
	if reply[0] != '-' {
		return ""
	}
	return string(reply[1:bytes.IndexAny(reply, " \r")])
}

// AppendMap begins a map of n names and values. Before RESP3 that is an array of twice the length.
func AppendMap(out []byte, n int, resp3 bool) []byte {
	if resp3 {
		return fmt.Appendf(out, "%%%d\r\n", n)
	}
	return redcon.AppendArray(out, 2*n)
}

// AppendStrings appends each word as a bulk string.
func AppendStrings(out []byte, words ...string) []byte {
	for _, word := range words {
		out = redcon.AppendBulkString(out, word)
	}
	return out
}

// ReadLine returns a line without its end. It is valid until the next read.
func ReadLine(in *bufio.Reader) ([]byte, error) {
	line, err := in.ReadSlice('\n')
	if err == nil {
		return bytes.TrimSuffix(line[:len(line)-1], []byte{'\r'}), nil
	}
	if errors.Is(err, bufio.ErrBufferFull) {
		err = fmt.Errorf("%w: a line is too long", ErrProtocol)
	}
	return nil, err
}

// ReadHeader reads a line made of a type byte and a number from 0 to limit.
func ReadHeader(in *bufio.Reader, kind byte, limit uint64) (uint64, error) {
	line, err := ReadLine(in)
	if err != nil {
		return 0, err
	}
	return ParseHeader(line, kind, limit)
}

// ParseHeader is ReadHeader for a line that has been read.
func ParseHeader(line []byte, kind byte, limit uint64) (uint64, error) {
	if len(line) > 0 && line[0] == kind {
		if n, ok := ParseUint(line[1:]); ok && n <= limit {
			return n, nil
		}
	}
	return 0, fmt.Errorf("%w: expected '%c' and a number up to %d", ErrProtocol, kind, limit)
}

// ReadBody fills body, and then reads the line end that must follow.
func ReadBody(in *bufio.Reader, body []byte) error {
	if _, err := io.ReadFull(in, body); err != nil {
		return err
	}
	end, err := in.Peek(2)
	if err != nil {
		return err
	}
	if string(end) != "\r\n" {
		return fmt.Errorf("%w: a string is longer than it said", ErrProtocol)
	}
	_, err = in.Discard(2)
	return err
}

// ParseUint parses a decimal number. It runs about twenty times for each tagged write, and strconv is slow enough to
// show in a profile.
func ParseUint(b []byte) (n uint64, ok bool) {
	for _, c := range b {
		digit := uint64(c - '0')
		if digit > 9 || n > (math.MaxUint64-digit)/10 {
			return 0, false
		}
		n = n*10 + digit
	}
	return n, len(b) > 0
}

// Is compares an argument with an upper-case word, ignoring case.
func Is(arg []byte, word string) bool {
	return len(arg) == len(word) && bytes.EqualFold(arg, []byte(word))
}

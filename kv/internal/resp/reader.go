package resp

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
)

const (
	// MaxArgumentBytes is the length of the longest argument.
	MaxArgumentBytes = 1 << 20
	// MaxCommandBytes fits two of the longest arguments, and 32 KiB more.
	MaxCommandBytes = 2*MaxArgumentBytes + 32<<10
	// MaxArguments counts the command's name too.
	MaxArguments = 8192
	// SmallBytes is what a command may take without a call of [Reader.Reserve].
	SmallBytes = 16 << 10

	// maxSkipBytes is the longest argument that is skipped, rather than ending the connection.
	maxSkipBytes = 512 << 20
	// argumentBytes is the memory that an argument takes beyond its own length.
	argumentBytes = 32
)

// Refusal says why a command was skipped. It is 0 for one that was read whole.
type Refusal int

// The reasons for which a command is skipped.
const (
	TooLarge Refusal = iota + 1 // it is beyond the limits above
	NoMemory                    // Reserve refused
	Quoted                      // it is inline, and has quotes or control characters
)

// Reader reads commands in bounded memory. One that is too large is skipped as it arrives, so its connection stays usable.
type Reader struct {
	In *bufio.Reader
	// Reserve asks for memory beyond SmallBytes, for the command being read.
	Reserve func(bytes int) bool

	// Args is valid until the next command is read. Of a command that was skipped it has only the first few.
	Args    [][]byte
	Refusal Refusal

	arena []byte
	size  int
}

// Read reads the next command, which may be empty.
func (r *Reader) Read() error {
	r.Forget()
	line, err := ReadLine(r.In)
	if err != nil {
		return err
	}
	if len(line) == 0 || line[0] != '*' {
		return r.readInline(line)
	}
	count, err := ParseHeader(line, '*', maxSkipBytes)
	for ; err == nil && count > 0; count-- {
		err = r.readArgument()
	}
	return err
}

// Forget releases the memory of the last command.
func (r *Reader) Forget() {
	clear(r.Args)
	r.Args, r.Refusal, r.arena, r.size = r.Args[:0], 0, r.arena[:0], 0
	if cap(r.Args) > SmallBytes/argumentBytes {
		r.Args = nil
	}
}

// readInline parses a command as it is typed into a terminal: words, without quoting. Only ASCII white space separates
// them, as in Redis. A line with any other byte that is special to Redis, such as a quote, is refused.
func (r *Reader) readInline(line []byte) error {
	r.arena = append(r.arena, line...)
	r.Args = slices.AppendSeq(r.Args, bytes.FieldsFuncSeq(r.arena, func(c rune) bool { return c == ' ' || c == '\t' || c == '\r' }))
	if bytes.ContainsAny(line, "\"'\x00\v\f") {
		r.Refusal = Quoted
	}
	// A web page can make a browser send HTTP here, with commands in the body.
	if len(r.Args) > 0 && (Is(r.Args[0], "POST") || Is(r.Args[0], "HOST:")) {
		return fmt.Errorf("%w: this port does not speak HTTP", ErrProtocol)
	}
	return nil
}

func (r *Reader) readArgument() error {
	header, err := ReadHeader(r.In, '$', maxSkipBytes)
	if err != nil {
		return err
	}
	length := int(header)
	r.size += length + argumentBytes
	if r.Refusal == 0 && (length > MaxArgumentBytes || r.size > MaxCommandBytes || len(r.Args) == MaxArguments) {
		r.Refusal = TooLarge
	}
	switch {
	case r.Refusal != 0:
		return r.skip(length)
	case r.size > SmallBytes:
		return r.readLarge(length)
	}
	at := len(r.arena)
	r.arena = slices.Grow(r.arena, length)[:at+length]
	r.Args = append(r.Args, r.arena[at:])
	return ReadBody(r.In, r.arena[at:])
}

// readLarge reads a large argument, and reserves its memory in steps as its bytes arrive. So a client that stalls holds
// at most four times what it has sent, and not all that it has announced.
func (r *Reader) readLarge(length int) error {
	var arg []byte
	for overhead := argumentBytes; overhead > 0 || len(arg) < length; overhead = 0 {
		at, size := len(arg), min(length, max(SmallBytes, 4*len(arg)))
		if !r.Reserve(size - at + overhead) {
			r.Refusal = NoMemory
			return r.skip(length - at)
		}
		arg = append(make([]byte, 0, size), arg...)[:size]
		if _, err := io.ReadFull(r.In, arg[at:]); err != nil {
			return err
		}
	}
	r.Args = append(r.Args, arg)
	return ReadBody(r.In, nil)
}

func (r *Reader) skip(length int) error {
	if _, err := r.In.Discard(length); err != nil {
		return err
	}
	return ReadBody(r.In, nil)
}

// WholeCommands returns the length of the complete commands at the beginning of input. If it meets a malformed command,
// it returns len(input).
func WholeCommands(input []byte) (size int) {
	for arguments, rest := uint64(0), input; ; {
		line, behind, ended := bytes.Cut(rest, []byte{'\n'})
		if !ended {
			return size
		}
		var skip uint64
		var err error
		if line = bytes.TrimSuffix(line, []byte{'\r'}); arguments > 0 {
			skip, err = ParseHeader(line, '$', maxSkipBytes)
			arguments, skip = arguments-1, skip+uint64(len("\r\n"))
		} else if len(line) > 0 && line[0] == '*' {
			arguments, err = ParseHeader(line, '*', maxSkipBytes)
		}
		switch {
		case err != nil:
			return len(input)
		case skip > uint64(len(behind)):
			return size
		}
		if rest = behind[skip:]; arguments == 0 {
			size = len(input) - len(rest)
		}
	}
}

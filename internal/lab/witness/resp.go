package witness

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

const (
	replyTimeout = 4 * time.Second
	maxLength    = 2 << 20
)

// A reply is a RESP2 value. Nil is the empty text, which no client here writes.
type reply struct {
	text   string
	failed bool
	items  []reply
}

func readReply(r *bufio.Reader) (reply, error) {
	line, err := r.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	kind, rest := line[0], strings.TrimSuffix(line[1:], "\r\n")
	if kind == '+' || kind == ':' || kind == '-' {
		return reply{text: rest, failed: kind == '-'}, nil
	}
	n, err := strconv.Atoi(rest)
	if err != nil || n > maxLength || kind != '$' && kind != '*' {
		return reply{}, fmt.Errorf("%q is no reply", line)
	}
	if kind == '$' && n >= 0 {
		text := make([]byte, n+2)
		_, err := io.ReadFull(r, text)
		return reply{text: string(text[:n])}, err
	}
	var array reply
	for range n {
		item, err := readReply(r)
		if err != nil {
			return reply{}, err
		}
		array.items = append(array.items, item)
	}
	return array, nil
}

var errNotSent = errors.New("no connection")

// A line is a connection to one host, dialled when needed. It never sends a command twice.
type line struct {
	addr     string
	readOnly bool
	conn     net.Conn
	in       *bufio.Reader
}

func (l *line) do(args ...string) (reply, error) {
	if err := l.send(replyTimeout, args); err != nil {
		return reply{}, err
	}
	return l.receive()
}

// directMark makes a connection bypass the proxy, and go to the host itself: see docs/internals/redis.md.
const directMark = "*0\r\n"

// send writes commands all at once. The timeout is for their replies too.
func (l *line) send(timeout time.Duration, commands ...[]string) error {
	if l.conn == nil {
		conn, err := net.DialTimeout("tcp", l.addr, time.Second)
		if err != nil {
			return errors.Join(errNotSent, err)
		}
		_, _ = io.WriteString(conn, directMark) // if it fails, so does the first command
		l.conn, l.in = conn, bufio.NewReader(conn)
		if l.readOnly {
			if _, err := l.do("READONLY"); err != nil {
				return errors.Join(errNotSent, err)
			}
		}
	}
	var out []byte
	for _, args := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(args))
		for _, arg := range args {
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(arg), arg)
		}
	}
	_ = l.conn.SetDeadline(time.Now().Add(timeout)) // if it is closed, Write says so
	_, err := l.conn.Write(out)
	if err != nil {
		l.close()
	}
	return err
}

func (l *line) receive() (reply, error) {
	r, err := readReply(l.in)
	if err != nil {
		l.close()
	}
	return r, err
}

func (l *line) close() {
	if l.conn != nil {
		_ = l.conn.Close()
		l.conn = nil
	}
}

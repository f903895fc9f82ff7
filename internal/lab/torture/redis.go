package torture

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"github.com/afloat-raft/afloat/kv"
)

// errNotSent means that a command cannot have reached the host.
var errNotSent = errors.New("not connected")

// plainClient sends Redis commands to one host, once each. Stock clients will not
// do: they send a command again by themselves, and follow redirections.
type plainClient struct {
	addr string
	// atDoor sends the commands to the host's proxy, and not directly to the host.
	atDoor bool
	conn   net.Conn
}

// do returns the reply, which may be an error reply. It reads from any replica.
func (c *plainClient) do(limit time.Duration, words ...string) (redcon.RESP, error) {
	if c.conn == nil {
		conn, err := net.DialTimeout("tcp", c.addr, limit)
		if err != nil {
			return redcon.RESP{}, errNotSent
		}
		if c.conn = conn; !c.atDoor {
			_, _ = io.WriteString(conn, kv.DirectMark) // if it fails, so does the next command
		}
		if _, err := c.do(limit, "READONLY"); err != nil {
			return redcon.RESP{}, errNotSent
		}
	}
	reply, err := c.exchange(limit, words)
	if err != nil {
		c.close()
	}
	return reply, err
}

// forwarded is do for a write, which any replica then passes to its leader.
func (c *plainClient) forwarded(limit time.Duration, words ...string) (redcon.RESP, error) {
	reply, err := c.do(limit, append([]string{"TAG", "1"}, words...)...)
	if reply.Type == redcon.Array { // the command's own reply is the last
		reply.ForEach(func(part redcon.RESP) bool { reply = part; return true })
	}
	return reply, err
}

func (c *plainClient) exchange(limit time.Duration, words []string) (redcon.RESP, error) {
	b := redcon.AppendArray(nil, len(words))
	for i, word := range words {
		if i == 0 && word != "TAG" || i == 2 && words[0] == "TAG" { // The mark says that this is a first attempt, and that no reply is awaited.
			word = word[:1] + strings.ToLower(word[1:2]) + word[2:]
		}
		b = redcon.AppendBulkString(b, word)
	}
	_ = c.conn.SetDeadline(time.Now().Add(limit)) // if it is closed, the write says so
	_, err := c.conn.Write(b)
	var piece [4096]byte
	for b = b[:0]; err == nil; {
		var n int
		n, err = c.conn.Read(piece[:])
		b = append(b, piece[:n]...)
		if n, reply := redcon.ReadNextRESP(b); n > 0 {
			return reply, nil
		}
	}
	return redcon.RESP{}, err
}

func (c *plainClient) close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// outcomeOf classifies a reply by the table of errors in docs/reference/redis.md. It returns an error for a reply that
// no fault explains.
func outcomeOf(reply redcon.RESP, err error) (outcome, error) {
	switch {
	case errors.Is(err, errNotSent):
		return refused, nil
	case err != nil:
		return unknown, nil
	case reply.Type != redcon.Error:
		return answered, nil
	case strings.HasPrefix(reply.String(), "ERR not run"):
		return refused, nil
	}
	switch word, _, _ := strings.Cut(reply.String(), " "); word {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN":
		return refused, nil
	case "FEATURE":
		return gated, nil
	case "UNKNOWN":
		return unknown, nil
	}
	return unknown, fmt.Errorf("an answer that no fault explains: %s", reply.String())
}

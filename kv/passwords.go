package kv

import (
	"bufio"
	"errors"
	"net"
)

// passwordSource merges the options Password and Passwords. It returns nil if neither is set.
func passwordSource(fixed string, changing func() []string) func() []string {
	if changing != nil || fixed == "" {
		return changing
	}
	return func() []string { return []string{fixed} }
}

// authenticate tries the client's passwords on a new connection, until the server takes one.
func (c *Client) authenticate(stream net.Conn, in *bufio.Reader) (err error) {
	passwords := passwordSource(c.options.Password, c.options.Passwords)
	if passwords == nil {
		return nil
	}
	for _, password := range passwords() {
		a := exchange(stream, in, "AUTH", password)
		if err = a.err(); !errors.Is(err, ErrAuth) {
			break
		}
	}
	return err
}

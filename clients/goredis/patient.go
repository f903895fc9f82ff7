package goredis

import (
	"net"
	"sync"
	"time"
)

// patient is a connection whose timeouts count from its last progress. go-redis sets one deadline for all of a
// pipeline's commands, and one for all of its replies. A long pipeline would outlast those on a healthy cluster, and
// end with an unknown outcome.
type patient struct {
	net.Conn
	reading, writing timeout
}

// timeout is that of one direction. Its methods take the connection's function that sets the deadline.
type timeout struct {
	mu     sync.Mutex
	length time.Duration // 0 or less for a deadline that is not to be renewed
	begun  bool          // there has been a read or a write under it
}

func (t *timeout) set(deadline time.Time, apply func(time.Time) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.length, t.begun = time.Until(deadline), false
	return apply(deadline)
}

// renew is called before each read or write. It does nothing for the first under a deadline, which is all that most
// commands need.
func (t *timeout) renew(apply func(time.Time) error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.begun && t.length > 0 {
		_ = apply(time.Now().Add(t.length)) // If the connection is closed, the read or write says so.
	}
	t.begun = true
}

// expire keeps a deadline from being renewed after a read or a write has failed.
func (t *timeout) expire(err error) {
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.length = 0
	}
}

func (c *patient) Read(p []byte) (int, error) {
	c.reading.renew(c.Conn.SetReadDeadline)
	n, err := c.Conn.Read(p)
	c.reading.expire(err)
	return n, err
}

func (c *patient) Write(p []byte) (int, error) {
	c.writing.renew(c.Conn.SetWriteDeadline)
	n, err := c.Conn.Write(p)
	c.writing.expire(err)
	return n, err
}

func (c *patient) SetReadDeadline(t time.Time) error { return c.reading.set(t, c.Conn.SetReadDeadline) }

func (c *patient) SetWriteDeadline(t time.Time) error {
	return c.writing.set(t, c.Conn.SetWriteDeadline)
}

func (c *patient) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

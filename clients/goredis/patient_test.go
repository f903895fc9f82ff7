package goredis

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestATimeoutLimitsEachSilence(t *testing.T) {
	for name, directions := range map[string][2]func(net.Conn, []byte) (int, error){
		"read": {net.Conn.Read, net.Conn.Write}, "write": {net.Conn.Write, net.Conn.Read},
	} {
		synctest.Test(t, func(t *testing.T) {
			const steps, pause, limit = 10, 4 * time.Second, 5 * time.Second
			near, far := net.Pipe()
			go func() {
				for range steps {
					time.Sleep(pause)
					_, _ = directions[1](far, []byte{0})
				}
			}()
			c, began := &patient{Conn: near}, time.Now()
			err := c.SetDeadline(began.Add(limit))
			for err == nil {
				_, err = directions[0](c, []byte{0})
			}
			_, again := directions[0](c, []byte{0})
			if !errors.Is(again, os.ErrDeadlineExceeded) || time.Since(began) != steps*pause+limit {
				t.Errorf("a %s ended after %v with %v, and then %v", name, time.Since(began), err, again)
			}
		})
	}
}

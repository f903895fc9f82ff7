//go:build ignore

// Rload puts load on a Redis port, as the user no-resend, and checks the counters.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	addrs  = flag.String("addr", "", "")
	mode   = flag.String("mode", "incr", "incr, set, get, fill, del, stall, churn")
	conns  = flag.Int("conns", 50, "")
	depth  = flag.Int("depth", 1, "")
	keys   = flag.Int("keys", 1, "")
	size   = flag.Int("size", 100, "")
	prefix = flag.String("prefix", "k", "")
	length = flag.Duration("for", 20*time.Second, "")
	every  = flag.Duration("every", 5*time.Second, "")
	check  = flag.Bool("check", true, "")
	pause  = flag.Duration("pause", 0, "")
)

type conn struct {
	net.Conn
	r *bufio.Reader
}

func cmd(b []byte, args ...string) []byte {
	b = append(strconv.AppendInt(append(b, '*'), int64(len(args)), 10), "\r\n"...)
	for _, a := range args {
		b = append(append(append(strconv.AppendInt(append(b, '$'), int64(len(a)), 10), "\r\n"...), a...), "\r\n"...)
	}
	return b
}

func (c *conn) reply() (string, error) {
	l, err := c.r.ReadString('\n')
	if err != nil {
		return "", err
	}
	if l = l[:len(l)-2]; l[0] == '$' && l != "$-1" {
		n, _ := strconv.Atoi(l[1:])
		if n > 30 {
			_, err = c.r.Discard(n + 2)
			return l, err
		}
		b := make([]byte, n+2)
		_, err = io.ReadFull(c.r, b)
		return "=" + string(b[:n]), err
	}
	return l, nil
}

func dial() (*conn, error) {
	all := strings.Split(*addrs, ",")
	n, err := net.DialTimeout("tcp", all[rand.IntN(len(all))], 10*time.Second)
	if err != nil {
		return nil, err
	}
	c := &conn{n, bufio.NewReader(n)}
	c.SetDeadline(time.Now().Add(20 * time.Second))
	c.Write(cmd(nil, "AUTH", "no-resend", "x"))
	if l, err := c.reply(); err != nil || l[0] == '-' {
		c.Close()
		return nil, fmt.Errorf("auth %s %v", l, err)
	}
	return c, nil
}

func main() {
	flag.Parse()
	time.AfterFunc(*length+2*time.Minute, func() { fmt.Println("GAVE UP"); os.Exit(3) })
	counts := *mode == "incr" || *mode == "churn"
	n := 1
	if counts {
		n, *prefix = *keys, *prefix+strconv.Itoa(rand.IntN(1e6))+"-"
	}
	acked, doubt, highest := make([]atomic.Int64, n), make([]atomic.Int64, n), make([]atomic.Int64, n)
	raw := make([]byte, *size)
	for i := range raw {
		raw[i] = byte(rand.Uint32())
	}
	value := string(raw)
	var ok, worst, next, wrong atomic.Int64
	var mu sync.Mutex
	errs := map[string]int{}
	note := func(s string) { mu.Lock(); errs[fmt.Sprintf("%.60s", s)]++; mu.Unlock() }
	start := time.Now()
	var wg sync.WaitGroup
	for range *conns {
		wg.Go(func() {
			var c *conn
			var b []byte
			ks, floors := make([]int, *depth), make([]int64, *depth)
			for time.Since(start) < *length {
				if c == nil {
					var err error
					if c, err = dial(); err != nil {
						note("dial " + err.Error()[max(0, len(err.Error())-30):])
						time.Sleep(100 * time.Millisecond)
						continue
					}
				}
				b = b[:0]
				for i := range ks {
					k := rand.IntN(*keys)
					if *mode == "fill" || *mode == "del" {
						if k = int(next.Add(1)) - 1; k >= *keys {
							if ks = ks[:i]; i == 0 {
								return
							}
							break
						}
					}
					key := *prefix + strconv.Itoa(k)
					switch ks[i] = k; *mode {
					case "incr", "churn":
						b, floors[i] = cmd(b, "INCR", key), highest[k].Load()
					case "set", "fill":
						b = cmd(b, "SET", key, value)
					case "del":
						b = cmd(b, "DEL", key)
					default:
						b = cmd(b, "GET", key)
					}
				}
				t := time.Now()
				c.SetDeadline(start.Add(*length + 40*time.Second))
				if *mode == "stall" {
					c.SetDeadline(start.Add(*length))
					c.Write(b)
					time.Sleep(time.Until(start.Add(*length)))
					c.Close()
					return
				}
				sent := make(chan struct{})
				go func(c *conn) { c.Write(b); close(sent) }(c)
				read := len(ks)
				if *mode == "churn" {
					<-sent
					read = rand.IntN(len(ks) + 1)
				}
				i := 0
				for ; i < read; i++ {
					l, err := c.reply()
					if err != nil {
						note("read " + err.Error()[max(0, len(err.Error())-25):])
						break
					}
					if l[0] == '-' {
						if note(l); counts && (strings.HasPrefix(l, "-UNKNOWN") || strings.HasPrefix(l, "-RESULTLOST")) {
							doubt[ks[i]].Add(1)
						}
						continue
					}
					if ok.Add(1); counts {
						v, _ := strconv.ParseInt(l[1:], 10, 64)
						if acked[ks[i]].Add(1); v <= floors[i] && wrong.Add(1) < 5 {
							fmt.Println("WRONG", ks[i], v, floors[i])
						}
						for h := &highest[ks[i]]; ; {
							if old := h.Load(); old >= v || h.CompareAndSwap(old, v) {
								break
							}
						}
					}
				}
				if d := time.Since(t).Milliseconds(); d > worst.Load() {
					worst.Store(d)
				}
				if i < len(ks) || *mode == "churn" {
					for ; counts && i < len(ks); i++ {
						doubt[ks[i]].Add(1)
					}
					c.Conn.(*net.TCPConn).SetLinger(0)
					c.Close()
					c = nil
				}
				<-sent
				time.Sleep(*pause)
			}
		})
	}
	done := make(chan struct{})
	go func() { wg.Wait(); close(done) }()
	for tick, running := time.Tick(*every), true; running; {
		select {
		case <-done:
			running = false
		case <-tick:
		}
		mu.Lock()
		var e []string
		for k, v := range errs {
			e = append(e, fmt.Sprintf("%dx %s", v, k))
		}
		clear(errs)
		mu.Unlock()
		sort.Strings(e)
		fmt.Printf("%s %s t=%3.0f %8.0f/s worst %d ms %s\n", time.Now().Format("15:04:05"), *mode, time.Since(start).Seconds(), float64(ok.Swap(0))/every.Seconds(), worst.Swap(0), strings.Join(e[:min(3, len(e))], "; "))
	}
	if counts && *check {
		time.Sleep(time.Second)
		c, err := dial()
		if err != nil {
			fmt.Println("cannot read back", err)
			os.Exit(2)
		}
		unread := 0
		for k := 0; k < n; k += 500 {
			var b []byte
			for i := k; i < min(n, k+500); i++ {
				b = cmd(b, "GET", *prefix+strconv.Itoa(i))
			}
			c.SetDeadline(time.Now().Add(20 * time.Second))
			c.Write(b)
			for i := k; i < min(n, k+500); i++ {
				l, err := c.reply()
				if err != nil || l[0] == '-' {
					unread++
					continue
				}
				v, _ := strconv.ParseInt(strings.TrimPrefix(l, "="), 10, 64)
				if v = max(v, 0); (v < acked[i].Load() || v > acked[i].Load()+doubt[i].Load()) && wrong.Add(1) < 5 {
					fmt.Println("WRONG", i, l, acked[i].Load(), doubt[i].Load())
				}
			}
		}
		fmt.Println("checked", n, "counters; unread", unread, "wrong", wrong.Load())
	}
}

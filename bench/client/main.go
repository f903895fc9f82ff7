// Client measures one Go client of kv, fed by one goroutine, against a running fleet. It prints one line: for each load the
// thousands of requests a second, and the client's own CPU for each in µs. Every value that is read is checked against its key.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/afloat-raft/afloat/kv"
)

const keys = 100_000

func main() {
	addr := flag.String("addr", "127.0.0.1:28501", "a host's client address")
	loads := flag.String("loads", "set:4096 zipf:4096 get:4096 set:1 get:1", "each load as KIND:IN_FLIGHT; zipf is set, with hot keys")
	size := flag.Int("bytes", 256, "the size of a value, which is at least 8")
	length := flag.Duration("for", 2*time.Second, "the length of each load")
	profile := flag.String("profile", "", "write a CPU profile to this file")
	flag.Parse()

	client, err := kv.Dial(context.Background(), kv.ClientOptions{Addrs: []string{*addr}})
	must(err)
	if *profile != "" {
		f, err := os.Create(*profile)
		must(err)
		must(pprof.StartCPUProfile(f))
		defer pprof.StopCPUProfile()
	}
	filler := make([]byte, max(8, *size)-8)
	_, _ = rand.NewChaCha8([32]byte{}).Read(filler) // It cannot fail.
	for load := range strings.FieldsSeq(*loads) {
		kind, number, _ := strings.Cut(load, ":")
		inFlight, err := strconv.Atoi(number)
		must(err)
		began, cpuBefore := time.Now(), cpu()
		count := float64(run(client, kind, max(1, inFlight), filler, *length))
		fmt.Printf("%s %.1fk/%.1f  ", load, count/time.Since(began).Seconds()/1e3, float64((cpu()-cpuBefore).Microseconds())/count)
	}
	fmt.Println()
}

func run(client *kv.Client, kind string, inFlight int, filler []byte, length time.Duration) (count int) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	hot, window := rand.NewZipf(random, 1.01, 1, keys-1), make(chan struct{}, inFlight)
	var value []byte
	for began := time.Now(); time.Since(began) < length; count++ {
		key := random.Uint64N(keys)
		if kind == "zipf" {
			key = hot.Uint64()
		}
		var op kv.Op
		if name := strconv.FormatUint(key, 10); kind == "get" {
			op = kv.Get(name)
		} else {
			value = append(binary.LittleEndian.AppendUint64(value[:0], key), filler...)
			op = kv.Set(name, value)
		}
		window <- struct{}{}
		client.Submit(context.Background(), op, func(reply kv.Reply, err error) {
			must(err)
			if got := reply.Value; got != nil && (binary.LittleEndian.Uint64(got) != key || !bytes.Equal(got[8:], filler)) {
				log.Fatalf("WRONG ANSWER: key %d holds %x", key, got)
			}
			<-window
		})
	}
	for range inFlight {
		window <- struct{}{}
	}
	return count
}

func cpu() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

//go:build ignore

// Adds to counters through a wrapped go-redis and its AutoPipeline. usage: autopipeline ADDRESS full|half
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

func main() {
	client := goredis.Wrap(redis.NewClient(&redis.Options{Addr: os.Args[1]}))
	calls, err := client.AutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: os.Args[2] == "full"})
	if err != nil {
		fmt.Println("refused:", err)
		return
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	outcomes, failed := map[string]int{}, 0
	time.AfterFunc(time.Minute, func() {
		mu.Lock()
		fmt.Println("the calls have not ended in a minute, on a healthy cluster:", outcomes)
		os.Exit(1)
	})
	for caller := range 16 {
		all.Go(func() {
			for range 300 {
				err := calls.Incr(context.Background(), fmt.Sprint("count", caller)).Err()
				mu.Lock()
				if outcomes[fmt.Sprintf("%.40v", err)]++; err != nil {
					failed++
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	fmt.Printf("%d of 4800 writes have failed on a healthy cluster: %v\n", failed, outcomes)
	if failed > 0 {
		os.Exit(1)
	}
}

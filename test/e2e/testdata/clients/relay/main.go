// Command relay sends each line's commands through a wrapped go-redis, and prints what came of them. test/e2e/wrapped_rig_test.go describes the lines.
//
// usage: relay plain|cluster HOST PORT [CA_FILE PASSWORD]
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"sync"

	"github.com/redis/go-redis/v9"

	"github.com/afloat-raft/afloat/clients/goredis"
)

func connect(mode, host, port string, secure []string) (client redis.UniversalClient) {
	o := &redis.UniversalOptions{Addrs: []string{net.JoinHostPort(host, port)}}
	if len(secure) > 0 {
		authority, err := os.ReadFile(secure[0])
		if err != nil {
			log.Fatal(err)
		}
		o.TLSConfig, o.Password = &tls.Config{RootCAs: x509.NewCertPool()}, secure[1]
		o.TLSConfig.RootCAs.AppendCertsFromPEM(authority)
	}
	if err := json.Unmarshal([]byte(cmp.Or(os.Getenv("RELAY_OPTIONS"), "{}")), o); err != nil {
		log.Fatal(err)
	}
	if mode == "plain" {
		client = redis.NewClient(o.Simple())
	} else {
		client = redis.NewClusterClient(o.Cluster())
	}
	if os.Getenv("RELAY_BARE") != "" {
		return client
	}
	return goredis.Wrap(client)
}

func send(client redis.UniversalClient, commands [][]any) (replies []string) {
	ctx, pipeline := context.Background(), client.Pipeline()
	do := pipeline.Do
	if len(commands) == 1 {
		do = client.Do
	}
	var sent []*redis.Cmd
	for _, args := range commands {
		sent = append(sent, do(ctx, args...))
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	for _, cmd := range sent {
		switch err := cmd.Err(); {
		case errors.Is(err, redis.Nil):
			replies = append(replies, "=")
		case err == nil:
			replies = append(replies, fmt.Sprint("=", cmd.Val()))
		case errors.Is(err, goredis.ErrUnknown), redis.HasErrorPrefix(err, "UNKNOWN"):
			replies = append(replies, "?"+err.Error())
		default:
			replies = append(replies, "-"+err.Error())
		}
	}
	return replies
}

func main() {
	client := connect(os.Args[1], os.Args[2], os.Args[3], os.Args[4:])
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var printing sync.Mutex
	for {
		var line struct {
			N        int
			Commands [][]any `json:",omitempty"`
			Replies  []string
		}
		if in.Decode(&line) != nil {
			return
		}
		go func() {
			line.Commands, line.Replies = nil, send(client, line.Commands)
			printing.Lock()
			defer printing.Unlock()
			_ = out.Encode(line)
		}()
	}
}

// This file is laid over examples/payments in the rig's build payments-books. It gives the service a migration that counts its visits,
// and the program some tools, which are run as `payments-books TOOL CLUSTER-FILE`.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/afloat-raft/afloat/fleet"
	"github.com/afloat-raft/afloat/kit"
)

const savers, saversAtOnce = 1_000_000, 200

var (
	visits = kit.NewValue[int](bank, "visits")
	_      = kit.NewMigration(bank, "count-visits", 2, func(tx *kit.Tx) {
		n, _ := visits.Get(tx)
		visits.Put(tx, n+1)
	})
	openSavers = kit.NewCommand(bank, "open", func(tx *kit.Tx, first int) (bool, error) {
		for i := range saversAtOnce {
			credit.Send(tx, fmt.Sprint("saver-", first+i), 0)
		}
		return true, nil
	})
)

func init() {
	tools := map[string]func(context.Context, *kit.Client) error{"open": openAll, "visits": printVisits, "copy": printCopy}
	if len(os.Args) != 3 || tools[os.Args[1]] == nil {
		return
	}
	cluster, err := fleet.LoadCluster(os.Args[2])
	var client *kit.Client
	if err == nil {
		client, err = kit.Dial(context.Background(), cluster)
	}
	if err == nil {
		err = tools[os.Args[1]](context.Background(), client)
	}
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func openAll(ctx context.Context, client *kit.Client) error {
	var all errgroup.Group
	all.SetLimit(8)
	for first := 0; first < savers; first += saversAtOnce {
		all.Go(func() error {
			_, err := openSavers.Do(ctx, client, fmt.Sprint("opener-", first), "open", first)
			return err
		})
	}
	return all.Wait()
}

// printVisits prints how many savers have an account, how many were visited once, and how many keys of any sort were visited more often.
func printVisits(ctx context.Context, client *kit.Client) error {
	began := time.Now()
	cut, err := client.Cut(ctx)
	if err != nil {
		return err
	}
	defer cut.Close()
	var opened, once, more int
	taken := time.Since(began)
	err = account.Scan(ctx, cut, func(key string, _ Account) error {
		if strings.HasPrefix(key, "saver-") {
			opened++
		}
		return nil
	})
	scanned := time.Since(began) - taken
	err = errors.Join(err, visits.Scan(ctx, cut, func(key string, n int) error {
		if n > 1 {
			more++
		} else if strings.HasPrefix(key, "saver-") {
			once++
		}
		return nil
	}))
	fmt.Printf("%d %d %d; the cut took %v, and a scan %v\n", opened, once, more, taken.Round(time.Millisecond), scanned.Round(time.Millisecond))
	return err
}

// printCopy prints the cents of a cut, those in flight too, as events without a payer. It puts the consumer "copy" at that cut.
func printCopy(ctx context.Context, client *kit.Client) error {
	cut, err := client.Cut(ctx)
	if err != nil {
		return err
	}
	defer cut.Close()
	emit := func(to string, cents int64) error {
		return json.NewEncoder(os.Stdout).Encode(kit.Event[Payment]{Value: Payment{To: to, Cents: cents}})
	}
	return errors.Join(payments.Seek(ctx, cut, "copy"), credit.InFlight(ctx, cut, emit),
		account.Scan(ctx, cut, func(key string, a Account) error { return emit(key, a.Cents) }))
}

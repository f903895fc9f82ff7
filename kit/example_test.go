package kit_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/afloat-raft/afloat/kit"
)

type Voucher struct {
	To    string
	Cents int64
}

const ErrTooLarge = kit.Refusal("a voucher is worth 100.00 at most")

var (
	shop  = &kit.Service{Name: "shop"}
	cents = kit.NewValue[int64](shop, "cents")

	give = kit.NewCommand(shop, "give", func(tx *kit.Tx, v Voucher) (time.Time, error) {
		if v.Cents > 100_00 {
			return time.Time{}, fmt.Errorf("%d cents: %w", v.Cents, ErrTooLarge)
		}
		receive.Send(tx, v.To, v.Cents)
		return tx.Now(), nil
	})
	receive = kit.NewMessage(shop, "receive", func(tx *kit.Tx, more int64) {
		have, _ := cents.Get(tx)
		cents.Put(tx, have+more)
		lapse.Set(tx, "", tx.Now().AddDate(0, 0, 30))
	})
	lapse = kit.NewTimer(shop, "lapse", func(tx *kit.Tx, _ string) { cents.Delete(tx) })

	credit = kit.NewQuery(shop, "credit", func(v kit.View, _ struct{}) (int64, error) {
		have, _ := cents.Get(v)
		return have, nil
	})
)

// Vouchers that lapse after thirty days. A real host calls [kit.Start] in place of the sandbox.
func Example() {
	box := kit.NewSandbox(shop, time.Now())
	defer box.Close()
	ctx, client := context.Background(), box.Client()

	for range 2 { // The second call is a retry, since it has the same key and id.
		give.Do(ctx, client, "ada", "birthday", Voucher{To: "bob", Cents: 500})
	}
	_, err := give.Do(ctx, client, "ada", "wedding", Voucher{To: "bob", Cents: 500_00})
	fmt.Println(errors.Is(err, ErrTooLarge), err)

	box.Advance(0)
	fmt.Println(credit.Ask(ctx, client, "bob", struct{}{}))
	box.Advance(30 * 24 * time.Hour)
	fmt.Println(credit.Ask(ctx, client, "bob", struct{}{}))
	// Output:
	// true 50000 cents: a voucher is worth 100.00 at most
	// 500 <nil>
	// 0 <nil>
}

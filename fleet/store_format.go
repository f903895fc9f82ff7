package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/afloat-raft/afloat"
)

// storeRefused is the obstacle for a store of format 2. That format needs only one sync for a write, but version 0.0.6
// (4e5f285d) cannot open it. See [afloat.Storage.Upgrade].

var storeRefused = hindrance{WayBackBlocked, "the store has format 2 on %s: the old build refuses it, so empty the folder there, and let the host catch up on that build"}

// UpgradeStorage gives a host's store format 2, for good. The host can then no longer go back to version 0.0.6.
func (c *Client) UpgradeStorage(ctx context.Context, host afloat.HostID) error {
	return c.order(ctx, host, "storage/upgrade", order{})
}

// knowsFormats reports whether every answering host reports a store format, which version 0.0.6 (4e5f285d) does not.
func (s *survey) knowsFormats() bool {
	return !slices.ContainsFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].Storage.Format == 0 })
}

// upgradeStores upgrades the hosts' stores to format 2, as part of committing a rollout. It is needed because a release
// without protocol level 3 never raises a store's minimum feature level, which would otherwise trigger the upgrade. It
// does nothing while some host runs version 0.0.6 (4e5f285d), since the others may have left that build by hand, and
// must still be able to return. A host that is down is upgraded by the next commit.
func (d *driver) upgradeStores(ctx context.Context) error {
	s, err := d.surveyPatiently(ctx)
	if err != nil || !s.knowsFormats() {
		return err
	}
	hosts := slices.DeleteFunc(sortedKeys(s.reports), func(id afloat.HostID) bool { return s.reports[id].Storage.Format != 1 })
	errs := make([]error, len(hosts))
	fanOut(len(hosts), func(i int) {
		errs[i] = retry(ctx, d.patience, func() error { return d.briefOrder(ctx, hosts[i], "storage/upgrade") })
	})
	if err := cmp.Or(errs...); err != nil {
		return fmt.Errorf("the commit stands, but a store is not upgraded; commit again once this is mended: %w", err)
	}
	return nil
}

// foretellRefusedStores adds the hosts that a rollback would return to version 0.0.6 (4e5f285d), which cannot open
// their stores.
func (s *survey) foretellRefusedStores(hosts map[hindrance][]afloat.HostID) {
	for _, id := range sortedKeys(s.reports) {
		if s.reports[id].Storage.Format > 1 && s.hasLeftStart(id) && strings.Contains(s.dir.Rollout.start(id).build(), "4e5f285") {
			hosts[storeRefused] = append(hosts[storeRefused], id)
		}
	}
}

package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
)

// After a reboot, hosts whose volumes are all missing look just like new hosts. But each store draws a random id when
// it is created, so the folder beneath a mount point holds a different store than the volume does. An init token is a
// hash of the ids of the stores that an operator has checked. So a saved init command, as in a start script, cannot
// bootstrap a cluster on any other stores. See journal/design/init-token.md.

// InitPlan describes the hosts and stores on which [Client.Init] would bootstrap a cluster.
type InitPlan struct {
	// Exists means that the cluster has been bootstrapped. The other fields are then empty.
	Exists bool
	// Token lets Init bootstrap a cluster on exactly these stores. It stays valid when hosts restart on them, and
	// while an Init is unfinished.
	Token string
	// Hosts are the reports of the cluster's hosts, in the order of their ids. Store says where each folder is.
	Hosts []Report
	// Groups is the number of groups that the hosts' cluster file asks for.
	Groups int
}

// PlanInit looks at the hosts as [Client.Init] does, with the same refusals, and changes nothing.
// Somebody should check that each folder is on its host's real volume before the token is used.
func (c *Client) PlanInit(ctx context.Context) (plan InitPlan, err error) {
	err = c.insist(ctx, c.patience, func() error {
		s, err := c.surveyPatiently(ctx)
		if err != nil {
			return err
		}
		if s.dir.Version > 0 {
			plan.Exists = true
			return c.checkExisting(ctx, s)
		}
		if _, err := s.checkEmpty(); err != nil {
			return err
		}
		plan.Token, plan.Groups = s.initToken(), len(s.dir.Groups)
		for _, id := range s.dir.hostIDs() {
			plan.Hosts = append(plan.Hosts, *s.reports[id])
		}
		return nil
	})
	return plan, err
}

// initToken returns a hash of the store ids of the hosts in the cluster file, all of which must have answered.
func (s *survey) initToken() string {
	hash := sha256.New()
	for _, id := range s.dir.hostIDs() {
		r := s.reports[id]
		fmt.Fprintln(hash, id, cmp.Or(r.StoreID, r.Boot)) // without a store id, the boot id also identifies one store
	}
	return fmt.Sprintf("%.10x", hash.Sum(nil))
}

// checkInitToken refuses to bootstrap a cluster unless given includes the token of the surveyed stores.
func (s *survey) checkInitToken(given []string) error {
	const remedy = "If the cluster has run before, mount the hosts' volumes. " +
		"If it is new, check the folders that `afloat init --dry-run` shows, and pass the token that it prints to `afloat init --token`"
	switch {
	case slices.Contains(given, s.initToken()):
		return nil
	case cmp.Or(given...) == "":
		return fmt.Errorf("%w: the hosts are empty, and no token was given; nothing was founded. %s", ErrRefused, remedy)
	}
	return fmt.Errorf("%w: the hosts are empty, but the token is not that of these stores; nothing was founded. %s", ErrRefused, remedy)
}

package local

import "github.com/afloat-raft/afloat/fleet"

// ForgetCluster replaces the operator's client, which talks only to the cluster that it first reached. Call it once the
// hosts' stores belong to another cluster.
func (c *Cluster) ForgetCluster() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	client, err := fleet.NewClient(c.spec, fleet.ClientOptions{})
	if err != nil {
		return err
	}
	c.client.Close()
	c.client = client
	return nil
}

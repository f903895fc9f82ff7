package local

import "github.com/afloat-raft/afloat/fleet"

// ForgetCluster replaces the operator's client, which believes only the cluster that it first reached. Call it once the hosts' stores are another cluster's.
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

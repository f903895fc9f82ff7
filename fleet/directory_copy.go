package fleet

import "context"

// DirectoryCopy returns the newest copy of the directory that this client has, once it has asked a few hosts for
// theirs. Unlike [Client.Directory] it needs no quorum, and has the addresses that hosts have announced since the last
// change. It may be out of date.
func (c *Client) DirectoryCopy(ctx context.Context) (*Directory, error) {
	err := c.discover(ctx)
	if known := c.known.Load(); err != nil && known != nil && ctx.Err() == nil { // Every known address may be old.
		var dir *Directory
		if dir, err = c.newestOf(ctx, aFewOf(c.cluster.Hosts), known); err == nil && dir.ClusterID == known.ClusterID {
			c.learn(dir)
		}
	}
	dir := c.known.Load()
	if err == nil && dir.Version == 0 {
		err = errNotFounded
	}
	if err != nil {
		return nil, err
	}
	return dir, nil
}

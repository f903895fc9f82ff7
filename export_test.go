package afloat

// SetProcessBoot has a host pass for an earlier process, as one does whose memory is put back.
func SetProcessBoot(c *Config, boot uint64) { c.processBoot = boot }

# The scripts `tools/2`, `3`, `6` and `8` could not set up when they ran together

**How it showed.** Under `make test-scripts` they ended with "no first cut", or with errors of the S3 server. Each passed alone.

**The cause.** Each starts SeaweedFS on the same ports, in a network namespace of its own. But that server's parts reach each other through sockets in `/tmp` that are named for those ports. So one script's gateway spoke to another's volumes. Three scripts at once failed three of three.

**The fix.** The server gets its own folder as `/tmp`, in a mount namespace. No load, limit or demand of the scripts has changed.

# fleet-12: unknown keys in the cluster file were ignored

**How it showed.** `"az"` for `"zone"` gave a placement without zones. `"cert"` for `"certs"`, beside `"insecure"`, gave no TLS.

**Cause.** The file was read with `json.Unmarshal`. **Fix.** An unknown key is refused by name, and so is anything after the object.

**Test.** `TestAClusterFileWithAKeyThatMeansNothingIsRefused`, which fails without the fix.

**Cost.** A file that used a spare key as a comment is now refused.

**Attack.** Someone else tried unknown keys within a host and within the placement. Both were refused by name.

# service-2: a retired host was believed about the directory

**How it showed.** A retired host answered at its old address with a directory of a higher version. A host with a new disk, or one that had joined through it, adopted that, and the whole fleet took it from there.

**The cause.** Only callers were checked against the retired hosts. The highest version won, whoever showed it.

**The fix** (`fleet/hearsay.go`).
- A host or an operator's client that knows of a retirement takes no reply from that key.
- Nor does it take, from anyone, a directory in which a retired host is back. So a host that was misled cannot mislead those that know. A recovered directory can honestly lack a retirement, and is taken once its own quorum confirms it.
- Whoever may not know yet asks several hosts at once, and leaves out those that the others show as retired. If two accuse each other, the one with more accusers goes, and in a tie both.

What is left cannot be mended without signatures: a host that has never heard of the retirement, and reaches only retired hosts, has nothing to tell them from sound ones by. `SECURITY.md` says so.

**The tests.** `fleet/retired_directory_test.go`. Without the fix all three hosts end on the forged directory, in both cases; with it none does. Two more tests have the operator's client, and a forgery that a sound host hands on.

**The cost.** An operator's command fetches the directory from three hosts at first, and not from one (not measured). No format changes.

**Attack.** With certificates, a new host whose two join addresses showed two clusters never joined either, though only one had a quorum. The old test passed only because, without certificates, one answer counted twice.
A quorum now breaks such a tie (`TestANewHostWithCertificatesThatIsPointedAtAStrayStoreTooJoinsTheClusterThatHasAQuorum`, which passes at ea7e7c7, and failed after the fix).
[What stays open](../../design/what-a-host-cannot-know.md) has a test. Read, and not tried: a host with no copy that hears only an earlier cluster as it starts bans that cluster's retired ids until it is restarted.

**An attempt at the rest, which failed.** We had a host believe a directory or a dismissal only if a majority of the hosts that it knows had answered. `TestAHostThatHasMissedARetirementIsNotMisledByThatKey` then passed.
Four other tests failed, among them `TestRetiredHostsThatReturnTogetherDoNotStart` and `TestRetiredHostsThatServeStopWhenAPeerRefusesThem`. The run also had the attempt of [fleet-65](../fleet/fleet-65-a-false-record.md).
After a recovery the hosts that know are a minority of those that a returning host remembers, so it must stop on a minority's word.

No rule about copies can close it. In the logs of a host that has missed the retirement, the key is a voter's. It can claim a later term, and append and commit what it likes, in the directory's group and in any other that they share.
The host sees just what it would see if that voter had been elected while the others were out of its reach. Only votes that are signed would tell the two apart, and that is another protocol than Raft.

**A second reading,** by a model that wrote none of this, could not refute that. A signed directory would pass the expected failure and leave the hole, since the key can still lead the host's groups.
A list of revoked keys is one more thing that the host has missed. Only the end of the certificate reaches it with no message, so the certificate's lifetime bounds the harm, as the fault model advises.

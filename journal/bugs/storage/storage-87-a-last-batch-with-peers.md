# storage-87: after a power loss, the damaged last batch of a replica with peers passed for a torn one

**Who found it.** It was what [storage-51](storage-51-a-lost-end-passes-for-a-torn-one.md) had left of known-81.

**How it showed.** The start dropped a batch that it had acknowledged, and said nothing. Under `TrustDisk`, or after a vouching, the replica then counted without it. If the write's other holder was away, the write was lost.

**The cause.** Only a sole voter recorded that its batch was synced. storage-51 shows that this takes a second sync.

**The fix.** Every batch gets that sync, in the authority and in a way back with a witness. The rule that picked out the sole voters is deleted. One wrong bit is then put right, and wider damage makes the store an old disk, for which nobody can vouch.

To pay only under `TrustDisk` would have left the vouching, which is the ordinary way on after a blackout. To sync the record later, when the writer is idle, would have left every host that is busy as its power fails.

**The tests.** `TestTheDamagedLastBatchOfATrustedDiskWithPeersDoesNotPassForATornOne` was an expected failure, and is unchanged.
`TestOnlyASoleVotersBatchTakesASecondSync` demanded the single sync, and is now `TestABatchTakesTwoSyncs`.
On three real hosts under `--trust-disk`, a write's two holders were killed, and one lost its mark and the last 500 bytes of its log. With the third host it then served without the write, for good. Now they wait for the other holder, and the write is there.

**The cost.** Three hosts with 8 groups, on four cores and one disk of a busy VM, with `redis-benchmark -t set -d 1000 -r 100000`. These are writes a second, in two runs of each:

| | clients | before | after |
|---|---|---|---|
| flat | 1 | 1,760 and 1,530 | 1,320 and 1,390 |
| flat | 16 | 10,500 and 10,100 | 8,600 and 8,200 |
| Pebble | 1 | 1,360 and 1,260 | 1,060 and 1,020 |
| Pebble | 16 | 7,500 and 7,300 | 6,900 and 6,700 |

That disk syncs in about 0.2 ms. Where a sync takes most of a write's time, a write takes up to twice as long: with 300 to 800 ms added to each sync, an independent test got half the writes. Between a switch and the commit it takes five syncs, three of them in a row; that was not measured.

**What is left.** A batch that an earlier build wrote, and a backend that is no `backend.Attester`.

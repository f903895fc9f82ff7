# Dialect 2: differences, and a table of heartbeats

**Problem.** Dialect 1 spends 92 bytes on every message. On a dense host that leads 800 groups, an idle round of heartbeats
is 73,600 bytes to each peer, ten times a second, and as much comes back, all to say that nothing has changed.

**Options for heartbeats.**

1. One heartbeat for the host, which the receiver fans out to its groups. Not built: it changes the protocol, not the
   encoding, so the core would behave differently by dialect and a leader's stuck group would look alive.
2. Compare each batch with the previous one. Not built: several shards send their rounds independently and replies come
   back in pieces, so "the previous batch" is usually another shard's.
3. Remember each group's last heartbeat, and find it in a map. A scratch patch that did this lookup in place of
   following the link took 39.6 ns a repeated heartbeat to encode, slower than dialect 1.
4. **Chosen:** the same table, but each slot links to the one that followed it last time. The map is used only when a link
   is wrong. 6.7 ns. Four shards' rounds, 4,000 heartbeats in all, cut at random into about 11 pieces and shuffled, take 179 bytes
   (`TestRoundsThatAreSplitAndInterleavedCostByThePiece`), against 368,000.

The table is emptied when it reaches 65,536 slots (5 MiB). That needs no agreement on what to evict. A connection with more
live slots than that is still right, but pays for every heartbeat.

**Measured.** `go test ./internal/wire/v1 ./internal/wire/v2 -run - -bench . -benchtime 200ms -count 5 -cpu 1`, medians, for each
message. A 32-core Xeon VM, Linux 6.18, Go 1.26, shared with other work: some times moved by a factor of two between runs.

| traffic | v1 bytes | v2 bytes | v1 encode + decode | v2 encode + decode |
|---|---|---|---|---|
| 800 idle heartbeats | 92 | 0.015 | 28 + 38 ns | 6.7 + 12 ns |
| 800 heartbeats, every commit index moved | 92 | 4.0 | 27 + 37 ns | 23 + 20 ns |
| one append of 128 bytes | 245 | 156 | 48 + 168 ns | 91 + 338 ns |
| 64 appends, of 64 groups | 245 | 140 | 52 + 110 ns | 79 + 245 ns |
| 64 append replies | 92 | 8.9 | 27 + 31 ns | 45 + 46 ns |
| 1 MiB chunk of made-up payment records | 1,048,668 | 249,938 | 0.28 + 0.14 ms | 0.90 + 0.47 ms |
| 1 MiB chunk of random bytes | 1,048,668 | 1,048,599 | 0.28 + 0.14 ms | 0.51 + 0.19 ms |

**What it does not buy.** On appends and their replies dialect 2 saves bytes, not encoding time: varints cost more than fixed
fields. Through real sockets the two come out level on one core, 211 against 201 ns of CPU a message (see
[transport-writes.md](transport-writes.md)). The bytes of an idle round follow the peers, but its CPU still follows the groups,
at 19 ns each. Trying S2 on a random chunk wastes about 0.2 ms, too little to be worth sampling first.

**Copy or alias.** A decoder copies payloads out of the read buffer, once a frame. Pointing into the buffer would save that
copy, but would need a new buffer for each read, and one small entry would keep all of it alive. Not measured. As it is,
reads without payload allocate nothing, and those with payload allocate twice: the bytes, and one slab of entries.

**Small input, large output.** Three bytes can stand for 4,096 messages, and a few more for a MiB of zeros. So the format
limits what one frame unpacks to, and the decoder returns after that much.

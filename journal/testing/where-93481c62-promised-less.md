# Where the documents of 93481c62 promised less, or disagreed

An independent reading of the documents made [the list of promises](../../test/promises/AT-93481c62.md), and these notes. The numbers in brackets are that list's.

## (a) Where the documents promise less

### Than the brief or the owner's rules

- **a1 (14).** Owner: an old disk "catches up before it votes or answers". docs/promises.md, P7: after a restore and a reboot "its replica may vote before it has caught up, though only in a quorum of every voter", and a replaced store "grants votes until it learns of that".
- **a2 (15).** Owner: "Never lose data that was confirmed as saved". docs/fault-model.md covers only "A minority of a group's voters, at one time" on old disks, and excludes twelve cases.
- **a3 (9).** Brief: "any pause is bounded by one election". P5 says "two election timeouts at most", adds "one more timeout for each MiB", and lets a host cut off from its leader stall "for good". By README.md, promise 5, a reboot with none to spare "waits for the other's return, or for `afloat host vouch`".
- **a4 (7).** Brief: a switch "only after matching checksums over the canonical form". P4: "A switch does not read the snapshots that both backends share", and an offline rollback "that cannot read the authority keeps only what was compared before".
- **a5 (10).** Brief: "must stay reversible until the operator commits". docs/storage.md deletes the mirror on a short disk, and has the state "blocked", with `reversible` false, before any commit. README.md: "The way back can fail when it is needed".
- **a6 (13).** Owner: a kill never costs "a right answer". docs/kv.md, What remains: if a door is killed or frozen, "an `INCRBY` counts twice, or a `SET` undoes a later one".
- **a7 (201, 227).** Brief: "600 machines", and election storms named as a failure. README.md: "The largest run, of older code, had 300 machines". docs/pitfalls.md, storage 21, of elections on a capped disk: "no test asserts them". docs/storage.md, Limits: "the switch does not come until the load eases".
- **a8 (315).** Owner: data of "any earlier main opens whole". docs/backup.md covers only "Builds from ea7e7c7 on", a6566c3 and 65a2d14. The last two need "the earlier build's program", a stopped fleet and a forced recovery. Builds between them are not named.
- **a9 (314).** Package `rawtcp` could be imported at f88932a2 and is now internal. The changelog does not mention it. Neither the README nor the guides named it then.

### Than at f88932a2

- **a10.** Then, README.md: "**Saved writes can be lost** if" and "**Answers can be wrong**", as known issues. Now: "No known issue loses an acknowledged write or gives a wrong answer within the fault model". Some were mended. Others, such as an unrecognised original beneath a volume, old disks of a group that has grown, and restored memory, still fail and were moved outside the model.
- **a11.** Then, docs/promises.md assumed only "that a disk honours a sync, that hosts fail but do not lie, and that nobody uses `group recover`, or `host vouch` or `TrustDisk` on an old disk". Now: "All of the promises hold within the fault model".
- **a12.** Then, docs/kv.md: redis-py's writes "start only when their pipeline has arrived whole, and never if the connection breaks first", and go-redis's pipeline "starts only when it has arrived whole". Now: "The head of a pipeline may have run when the connection breaks". The changelog gives a step.
- **a13.** Then, docs/kv.md: a host with a late go-redis pipeline "warns the groups", and "their hosts then answer `UNKNOWN`". Now: "Only that door knows it, so a pipeline that comes again to another door can count twice". The changelog gives no step.
- **a14 (28).** Then, docs/kv.md: a wait "behind a full packet, is the link's and not the client's. Nor does the time count for which the host was frozen". Now such a wait "counts a quarter", a slow pipeline "can have its end run behind a failure", and freezing is not mentioned. The changelog gives no step.
- **a15 (35).** Then, docs/kv.md: at a late stop waiting values "become `RESULTLOST`", and the rest "gets `UNKNOWN`". Now: "Replies that the link has not carried when its time runs out are lost". The changelog gives no step.
- **a16.** Then, CHANGELOG.md: "Hosts of ea7e7c7 and of this build serve together". Now: "A running host of ea7e7c7 cannot serve beside this build". The changelog gives a step.
- **a17 (244).** Then, docs/storage.md: a start puts right one wrong bit "in a short record of Pebble's manifest", and docs/formats/bolt.md: "one wrong bit in a value is put right". Now the first "leads to a salvage", and one "in a state of bolt, or in a `STORE` that f88932a2 wrote last, is refused" (CHANGELOG.md).
- **a18 (122).** Then, docs/limits.md: a restored machine "stops as soon as it meets a peer that has heard it since". Now, for the length of the upgrade, "a host of f88932a2 and one of this build do not check each other" (CHANGELOG.md).
- **a19 (306).** Then, SECURITY.md: the client port takes "TLS, and `AUTH`". Now: "The host also admits other hosts' certificates", and the door's metrics address "has no TLS and asks for no credential".
- **a20 (115).** Then, docs/kv.md: "node-redis gives up after 5 s too, and gets the same refusal after 3 s". Now it is answered "within 15 s of each command's turn".

## (b) Where documents contradict each other

- **b1 (30, 79).** test/promises/PROMISES.md: after a blackout "four of five replicas serve". README.md, Limits: a group "needs all of its voters". ADDED.md counts a rebooted replica in "a quorum that has a majority without it", and README.md in "a quorum of every voter".
- **b2 (14).** afloat.go, Guarantees, promises catching up before a vote with no exception. docs/promises.md, P7, says "The words are stronger than the rule".
- **b3 (114).** docs/kv.md, Stock clients, says "no error" while door and quorum remain. README.md, Known issues, gives errors below level 3, errors from an empty host's door, and unknown writes.
- **b4 (115).** ADDED.md: "no command unanswered for 5 s". docs/kv.md, Timeouts, gives the Node clients 15 s.
- **b5 (41).** docs/storage.md, Room on the disk: a filling disk "never costs the host". Its Limits: on bolt or a copy-on-write file system it "can still stop the host".
- **b6 (106).** docs/rollout.md: "open" means that `back` "would take every host back now". docs/storage.md asks only for an attached mirror, and the two pages define "blocked" differently.
- **b7 (316).** docs/backup.md: builds from ea7e7c7 on "open each other's stores". CHANGELOG.md: "After any commit on this build, f88932a2 cannot run the stores".
- **b8 (38).** docs/kv.md, Security and limits, says that a full door takes "about three times" its budget, and also "about twice".
- **b9.** CHANGELOG.md, Mended since ea7e7c7, still lists the behaviours that a12, a13 and a15 withdraw, and advises `LIB-NAME loader`, which its upgrade section says does nothing.
- **b10.** The help of `local up` says that a v2 cluster begins "where a committed rollout ends: on Pebble, at level 2". CHANGELOG.md gives v2 application level 3.
- **b11 (84, 104).** fleet/fleet.go: a host restarts "only while every other voter" is healthy, except in a rollback. docs/rollout.md also lets `forward`, `restart` and `commit` go past ailing voters.
- **b12 (89).** docs/backup.md: disk copies "put back on two hosts of a group can lose writes unnoticed". README.md, promise 7: "any minority of such disks loses nothing", which covers two of five.
- **b13 (321).** docs/formats.md says that the handshake "never" changes. docs/formats/wire.md has replaced the fields that f88932a2 sent after the boot.
- **b14.** README.md says that each known issue has "a test that is expected to fail". docs/known-failures.md marks five as "Lost seed": the bug is open and its test passes.

# Checking the core from outside

The core's tests share its author's assumptions. Three checks were made by someone who did not write it.
Figures are from a busy 32-core Xeon virtual machine.

**Models** (`spec/README.md`). They found no fault in the three rules. The first standing model kept each
vote's recipient and a set of known boots for each campaign, and bounded wipes and restores together; with five
voters it did not end in 200 s. Keeping only "has voted" and a count, and bounding the two apart, brought five voters
within reach. Five voters with three entries, a wipe and a restore still did not end in 12 minutes, so it is not claimed.

**One group with etcd's Raft** (`interop/`). `AFLOAT_LONG=1 go test -C interop -v` ran 500 seeds of 15 mixes in 276 s:
3.0 million entries committed, 13,809 changes of leader from one implementation to the other, no disagreement.
The first draft, with 10 seeds, passed its safety checks but never had etcd hand over to the one Afloat replica of five;
it now runs those seeds and 15 more. Planted bugs showed what it can see:

| planted in the core | result |
|---|---|
| acknowledge before sync | caught |
| commit entries that were not matched | caught |
| neither vote compares logs | caught |
| answer a read without a quorum | missed, until pauses were added: a cut-off leader steps down too soon |
| only the real vote ignores the log | missed: the pre-vote hides it |
| commit an older term's entry by counting | missed |

It runs on one goroutine, so `make test` runs it without the race detector, which made it six times slower.

**Reading it as an adversary** found five faults. Each has a test that failed before its fix.
- A learner could hold the newest log and block every election, with only one voter of three dead.
- A state machine with its own disk, ahead of a group that was founded again, had writes acknowledged and skipped.
  The leader now stops. A *follower* that is ahead in this way is still not noticed: nothing names the log that a state belongs to.
- A follower that had just started could get `ErrTooOld` for a write with no request id.
- A leader's message of term 0 made a wiped founder proven.
- A snapshot header at the highest index made the host panic. A fuzz target found this one.

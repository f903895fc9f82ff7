# check-1: retired hosts served the old history when they returned

**How it showed.** Three of five hosts were lost, given up and retired, and then started together. Their peers refused them. They elected a leader all the same, and acknowledged writes that the real group never saw.

**The cause.** A host started on its cached directory, and then asked one source at a time, with a long poll that a fellow retired host held open. It ignored a peer's refusal.

**The fix** (`fleet/dismissal.go`).
- Before it opens its store or a port, a host asks the directory's hosts, eight others and its join addresses, all at once and with no long poll. It waits for one second at most.
- A refusal in the handshake now says, in a flag, that the dialler was removed, and names the cluster. It counts only from the host that was dialled, with that host's certificate and our cluster's id.
- Any word that the host is retired is first checked with the others, and dropped if they [show its sender as retired](../service/service-2-retired-directory.md). Otherwise the host stops.
- It notes who said so, and does not cache that directory. The note stops each later start, even out of everyone's reach. It is dropped if its sender turns out to be retired, so a lie costs a restart at most.

Retired hosts that reach nobody else cannot know, and the runbook no longer says "never".

**The tests.** `fleet/dismissal_test.go`, and `TestAHostHearsThatItWasRemovedOnlyFromThePeerOfItsOwnClusterThatItDialled`. Without the fix the retired hosts start, and run on while a peer refuses them.
The stage `recovery` of `tools/promises` failed without the fix, and passes with it.

**The cost.** A start fetches the directory from up to 13 hosts and its join addresses, and takes up to a second longer if one of them is silent. A host that is told of its retirement while it runs serves for up to that second more.
While one of the directory's hosts is down, each host asks around once a minute. The handshake has a new flag, which earlier builds ignore, and the store a new note.

**Attack.** A rehearsal at a host's address that follows the runbook retires the others. They noted that, and never started again unless that host came back with a directory. The error told the operator to empty their folders.
No host can tell that from a real retirement, so the error and the runbook now name the note (`TestHostsThatARehearsalHasRetiredSayHowTheyAreStartedAgain`). By reading, another cluster's host cannot dismiss one that knows its cluster,
and a ban that outlives a retirement which a recovery forgot is overruled by the directory that the same host shows. [What stays open](../../design/what-a-host-cannot-know.md) has tests.

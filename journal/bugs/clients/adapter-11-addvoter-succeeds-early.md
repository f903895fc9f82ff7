# adapter-11: AddVoter succeeded for a server without a vote

**Found by** a reader of the manual.

**How it showed.** After three election timeouts the future succeeded either way.

**The cause.** It was built so, because hashicorp/raft succeeds for a server that is down.

**The fix.** It waits for the promotion while the server answers, up to the call's timeout, and otherwise fails. Other changes do not wait behind it.

**The cost.** A program that adds a server before it runs gets an error. The server is still promoted later.

**The test.** `TestAVoterThatIsAddedBeforeItRunsIsStagedAndLaterPromoted`.

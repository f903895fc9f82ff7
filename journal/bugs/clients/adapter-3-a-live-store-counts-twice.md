# adapter-3: a store on the FSM's own files counted commands twice

**Found by** a tester of the clients.

**How it showed.** Under load, new servers applied some commands twice.

**The cause.** Such a store opens the present state, and the index that it gave was ignored.

**The fix.** The header carries the opened index. Version 0.1.0 already skips the log up to it. A snapshot during which the state was replaced is dropped.

**The cost.** None.

**The test.** `TestAStoreThatOpensThePresentStateRepeatsNoCommand`.

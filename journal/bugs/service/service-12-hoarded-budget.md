# service-12: a few clients that stalled had all others refused

**How it showed.** 256 clients stalled behind the header of a value, having sent 10 KiB in all, and every other command got `TRYAGAIN`. So it did beside six clients that did not read their replies.

**The cause.** A value was charged as soon as its length was announced, and whoever came first could take the budget's last byte.

**The fix.** A value is charged as it arrives, in steps that grow fourfold (`readLarge`). And the more a connection holds, the more it must leave free (`hasRoom`): a quarter if it holds more than the largest command,
and a sixteenth if it holds over 16 KiB. Nobody is dropped sooner for room, since a stock client would send its pipeline again.

The budget is still finite. With the default, some fifty more clients that each stall with 1 MiB have values of that size refused, and a thousand more have small commands refused. All of them need the credential, and each is dropped after 30 s of silence.

**The tests** are in `kv/hoarded_budget_test.go`. Without the fix, the other clients got only `TRYAGAIN` in three of them, and in the fourth a header held 1 MiB.

**The cost.** Large pipelines share 192 MiB, where they had 256. A silent client that has written is dropped when less than 80 MiB is free, where it was 64. A value of over 16 KiB is copied as its buffer grows, by a third of 1 MiB at most. Speed: not measured.

**Attack.** Someone else read it for a reader that waits for room which only others could free, for memory that is not given back, and for what a stranger can reserve, and found none.

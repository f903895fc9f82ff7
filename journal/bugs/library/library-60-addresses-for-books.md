# library-60: a host of the ledger opened no more than about 2,000 books

**Found by** an independent test of the library, on real processes.

**How it showed.** Of 2,200 books, 154 stopped with "cannot allocate memory".

**The cause.** Each book mapped 64 GiB, and a process has 128 TiB of addresses.

**The fix.** A book maps 1 GiB more than four times its file.

**The tests.** `TestThousandsOfBooksAreOpenAtOnce`.

**The cost.** A book that outgrows its map while it is open waits for a snapshot that is being written, once for each further GiB. Linux allows some 65,000 maps by default.

**What is left.** [library-14](library-14-a-cycle-in-the-book.md) was looked at again, and no fix was tried. bbolt recurses without a bound, so only a change to it, or a walk of the file in each transaction, would help.

# One bit in a branch of the ledger's file ended the process at every start (library-14)

**How it showed.** A search that turned single bits in the heads of a book's pages. One made a branch its own child, and the process ended with a stack overflow, again at each start.
A bit in the list of free pages could likewise make each write fail with an error that was not `ErrStateDamaged`, so the book was not set aside. Neither gave a wrong answer.

**The cause.** bbolt trusts the page numbers in its file, and Go cannot recover from an overflow of the stack.

**The fix.** Before its first transaction, the ledger has the file walked by the code that the bolt backend uses for its own, now `bolt.CheckFile`. A book that fails is set aside and refilled.

**What is left.** A page that rots while the book is open, and is read from the device again, can still end the process. The next start then finds it. To prevent that, each transaction would have to walk the file, or bbolt be changed.

**The tests.** `TestABookWhoseTreeHasACycleIsCalledDamaged` overflowed the stack without the fix. `TestTheCheckOfItsPagesPassesABookAfterEveryCommit` guards against false alarms.
`TestABookWhoseTreeGetsACycleWhileItIsOpenIsCalledDamaged` is expected to fail.

**The cost.** Opening a book reads all of it, so a start of the ledger takes as long as that; not measured. One more exported function.

**Attack.** Of 1,791 single bits turned in the heads of a closed book's pages, each was called damage or let a write and a snapshot succeed. A book that was reopened after each of 300 batches, with ids of up to 9 kB and restores between them, gave no false alarm. It held.

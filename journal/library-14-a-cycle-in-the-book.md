# library-14: one bit in a branch of the ledger's file can end the process (open)

**How it showed.** A search that turned single bits in the heads of a book's pages. One made a branch its own child, and the process ended with a stack overflow. It would again at each start, until an operator moves the file away.
A bit in the list of free pages can likewise make each write fail with an error that is not `ErrStateDamaged`, so the book is not set aside. Neither gave a wrong answer.

**The cause.** bbolt trusts the page numbers in its file, and Go cannot recover from an overflow of the stack.

**Why it is open.** The file would have to be walked before bbolt sees it, as `backend/bolt/walk.go` does for one bucket. That reads the whole book at each start, and still misses a page that rots while the book is open.

**The test.** `TestABookWhoseTreeHasACycleIsCalledDamaged`, expected to fail.

# The kit's values and ids lie in sorted runs

Decision: a busy group's values and idempotency keys are written to sorted files of the kit's own. Pebble keeps the list of those, the head, all other rows, and small write-backs.
The code is in `kit/internal/sorted` and, in `kit/internal/state`, `shelves.go`, `store_changes.go`, `stored.go` and `merge.go`.

On 32 cores, storing rows in Pebble took 35% of a transfer's CPU, and held a group's `Apply` up for as long as 1.2 s. With a book of ten times the cache it took two thirds.

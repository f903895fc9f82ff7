# storage-93: each read of a damaged, large entry took Pebble a minute

**Who found it.** An independent test of the core, on real processes.

**How it showed.** One sector of a value of 1 MB was zeroed on a host on Pebble. After 301 s its replica was still behind, no damage was reported, and one core was busy. The host could not stop cleanly.

**The cause.** When a block fails its checksum, Pebble v2.1.7 looks for one turned bit, only to name it in its error. It sums the whole block for each bit of the first 40 KiB, and a value is never split over blocks. The store needs several such reads to locate the damage.

**The fix.** The backend checks each block of 1 KiB or more as Pebble reads it from a value file, and reports a wrong one as a failed read that is `ErrDamaged` (`checkBlock`, in `backend/pebble/values.go`). Pebble already got a damaged footer in that way.

**The test.** `TestDamageInALargeEntryIsFoundBeforePebbleSeesIt`. The finder's script passes.

**The cost.** One more CRC-32C over what is read from value files. Tables are left to Pebble: their blocks have 16 KiB, unless a group's state is larger.

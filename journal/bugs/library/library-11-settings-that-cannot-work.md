# library-11: `Start` took settings that cannot work

**How it showed.** `ElectionTimeout: 5` ended the process by a division by zero. With `MaxPendingBytes: math.MaxInt` every request got `ErrBusy`. A `backend.Driver` without `Open` made `Start` panic.
Looking for siblings found two more: with a huge `ElectionTimeout` no group is founded, and a huge `Shards` uses up the memory.

**Cause.** Only negative values were refused, and other bounds are fractions or multiples of these.

**Fix.** An election timeout outside 1 ms to 24 h, a request timeout under 1 ms, over 1,024 shards and an incomplete driver are refused, by name. A huge bound means what its author meant, no bound, so it is lowered to one that cannot overflow.

**Test.** `TestStartRefusesASettingThatCannotWork`. Five of its eight cases fail without the fix. **Cost.** None.

**Attack.** Someone else read the bounds, and found nothing more.

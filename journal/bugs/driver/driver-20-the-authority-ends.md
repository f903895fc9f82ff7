# Renewal did not help when it was the authority that ended (driver-20)

**How it showed.** Status and the alerts warned that the certificates were ending, and advised `afloat certs`. That succeeded without a word, the warning stayed, and the fleet would have stopped at the authority's end.

**The cause.** Nothing renewed an authority, or compared its end with that of what it issued.

**The fix.** `afloat certs` signs the authority's certificate again, with a later end, if the new certificates would outlive it, and says so. The key and name stay, so old and new folders accept each other, and the advice
is true as it stood. A second authority would have needed two rounds, in a strict order. One that is not self-signed cannot be extended here, and is refused.

**The test.** `TestRenewingAlsoHelpsWhenItIsTheAuthorityThatEnds` hands the new folders to three running hosts one at a time, with a restart and a write after each. It fails without the fix.

**The cost.** The authority's key lives longer. Whoever has only a copy of `ca.crt`, as a scraper or a stock client does, needs the new one before the former end, and nothing watches that.

**Attack.** It held. Three real hosts, one of them on ea7e7c7, had an authority that ended after 20 s. They were renewed twice, in one run before that end and in another a minute after it. Both times they served a minute beyond it,
to `redis-cli` too, and through `rollout restart`. The same command took [a life of 0](../service/service-30-certificates-for-no-time.md).

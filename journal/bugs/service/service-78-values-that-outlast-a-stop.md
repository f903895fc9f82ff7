# service-78: a stop lost the replies that its link had not carried

**Found by** an independent comparison of the manuals of f88932a2 and 93481c62.

**How it showed.** A pipeline of a write and many large reads, on a slow link, was cut off by its door's stop, so its client would send the write again.

**The cause.** The door had dropped the fix of service-32.

**The fix.** As then: in the last seconds of a stop, large values for a client that has written give way to `RESULTLOST`, and the socket gets room for the rest.

**The test.** `TestValuesThatHoldUpAStopGiveWay`.

**What is left.** A value that is half sent must be finished. If the client reads nothing, and `net.core.wmem_max` leaves no room, the replies behind it are lost.

# storage-84: one wrong byte in `STORE` kept a host from starting

**Who found it.** A review of the documents listed it as known-28.

**How it showed.** The start was refused, and advised emptying the folder, though every group's data was sound.

**The cause.** The mending worked from the CRC, which locates only one bit.

**The fix.** The start tries each value of each byte against the SHA-256 in `STORE.sum`, which had to confirm the bit anyway (`mendRecord`). No format changes.

**The tests.** `TestAHostStartsThoughOneByteOfItsStoresRecordIsWrong` was an expected failure, and is unchanged. `TestAnyByteOfSTOREIsMendedButOnlyToWhatItsSumConfirms`.

**What is left.** Wider damage is still refused, with nothing changed (`TestAHostStartsThoughItsStoresRecordIsLostWithItsSector`). A second copy was not added:
93481c62 replaces `STORE` without it, so once the original is unreadable nothing shows that the copy is the last, and an older one may name the wrong authority.

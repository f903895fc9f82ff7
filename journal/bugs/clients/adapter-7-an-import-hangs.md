# adapter-7: an import hung after one restart

**Found by** a tester of the clients.

**How it showed.** Nothing served until all servers were restarted.

**The cause.** The grant was forgotten, and went to a second candidate. Each then blocked the other.

**The fix.** A candidate with a grant refuses the others, and asks every voter again before it copies. One that has begun takes the grant back. A durable grant would instead outlive a grantee that has lost its folder.

**The cost.** None.

**The test.** `TestAnImportEndsAlthoughTheServerThatGrantedItRestarts`.

# money-10: a client's certificate did not count as a credential

**Who found it.** A tester of guards and bad input.

**How it showed.** With a client's or a consumer's certificate, commands over 23 KB failed, each call took a new connection, and 13 of 14 audits failed under load.

**The cause.** The admin port lifted its limits on strangers only for hosts, operators and viewers. The kit's tests of load used the operator's certificate.

**The fix.** Any certificate of the cluster lifts them. The host then enforces `MaxCallBytes` itself, and the tests of load use a client's certificate.

**The cost.** None.

**The test.** `TestAClientsCertificateIsGoodForTheLargestCommand`.

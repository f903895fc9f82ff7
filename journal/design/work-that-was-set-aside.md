# Work that was set aside

**Decision.** The work on features and speed that followed 93481c62 is kept in history, and is not in the product.

Continuous integration refused it twice, each time for one test that had passed before. Losses and wrong answers of 93481c62 came to light meanwhile, and mending those on the smaller, tested tree was safer.

**Where it is.** Commit 259e59f9 has its whole tree, as of its own last commit, 13b8d1a8, with its journal. 658f2bcf restores the tree of 93481c62. Whoever takes it up should first mend two bugs of its own:
a host at another address is not always sent its clients, and a leader with a narrow link is often replaced only after more than three election timeouts (its promise 140).

## What it showed about 93481c62

| seen there | in 93481c62 |
|---|---|
| In simulator seed 9604976, a leader's seat is never accepted. | The seed passes here, where no group sleeps: [core-67](../bugs/core/core-67-leads-from-unreleased-work.md). Why the seat was not accepted is not traced. |
| Promise 76: with a short timeout, status said that no host answered. | Repeated, and mended: [fleet-62](../bugs/fleet/fleet-62-no-host-answers.md). Its other breaks of that promise were in new code, or in the rig. |
| Promise 140 | A leader with a narrow link is not replaced at all: [check-6](../bugs/check/check-6-a-leader-on-a-slow-link.md). |
| Filling 480 hosts collapsed, since the Go client sends a refused write again within 50 ms, whatever its size. | Repeated, and open: `TestALargeWriteIsSeldomSentToAHostThatStaysBusy`. |
| There, a repair left hosts with almost no memory. | Open: fleet-5. |
| There, 144 pauses of over 250 ms had no recorded cause, and going forward a second time took more than twice as long. | Not traced. |

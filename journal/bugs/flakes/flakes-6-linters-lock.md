# flakes-6: two runs of `make check` on one machine refused each other

**How it showed.** "parallel golangci-lint is running", while another checkout was being checked.

**Cause.** The linter takes one lock for the whole machine. **Fix.** `allow-parallel-runners` in its settings. It has no test, since nothing of ours is involved. **Cost.** None.

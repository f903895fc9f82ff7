# fleet-trust-30: only the canary remembers a caught build (open)

**Who found it.** A tester of the last fixes of probation. Each case repeated, and passed without its trigger.

**How it showed.** A faulty program file is installed on every host, and `rollout restart` catches it on the first.

- If all hosts then crash, the other two start on that file, and admit it as a last resort. Deleted keys are read again. That happens if the first host returns last (`trust/10`), and also if it returns first on the former build (`trust/11`).
- With the former file restored, `rollout restart` is blocked, since the other hosts cannot be spared (`trust/12`). Restarting the first host by hand works.

**The cause,** by reading. Only the canary's own note says that the build has differed, and `hasCaught` reads it only from hosts that still run that build. The restart's plan does not put the caught host first.

**The fix.** Not tried yet. The tester proposes to record caught builds in the directory, or on the peers.

**The tests.** The three scripts, which are expected to fail.

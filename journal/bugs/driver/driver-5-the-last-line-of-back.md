# driver-5: the last line of `rollout back` could be wrong

**How it showed.** It said "Every host is back on v2 on pebble", though one host had begun on bolt, and rightly stayed there.

**Cause.** The line was made from the plan's moves, and a host that is at its start already has none.

**Fix.** The plan names the hosts with another start (`Plan.Elsewhere`), and the line is then "Every host is back where it started."

**Test.** `TestGoingBackDoesNotSayThatEveryHostIsWhereOnlyMostAre`, which saw the wrong line without the fix.

**Cost.** None.

**Attack.** A second reader of the change found no flaw.

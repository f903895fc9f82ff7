# A second service, from the manual alone

A model that had written none of the kit, and had read none of its source or of `examples/payments`, built a service as a module of its own at 6abb6796.
It read the README, `docs/kit.md`, the first part of `docs/rollout.md`, and `go doc`.

The service kept stock in 20 warehouses over 8 groups. It had two tables, three commands, shipments as messages, reservations that a timer ends, a query and a feed. It compiled at the first try.
It ran as three processes, with a fourth as the client, and one host was killed with SIGKILL two seconds into five of load.
All 20,295 commands were answered, the slowest in 26 ms. The stock added up to the 2,000 put in. In the feed, as much had arrived as was shipped, and as much had expired as was reserved.

It never had to read the source. It did have to guess, or was misled, here:

| where | what was wrong | mended in |
|---|---|---|
| `cluster` in "Running" | It came from nowhere. No page that was read shows a cluster file, so one was pieced together from the JSON tags of `fleet.Cluster`. | `docs/kit.md` has a file, and `LoadCluster`. |
| `"groups"` | Nothing said that a service needs it, and a host starts without. | The page says so, and the client's error names the field. |
| "found it with `afloat init`" | It did not say where the tool comes from, or that a script needs a token. | `docs/kit.md` |
| "`rollout` as usual" | A host that is written as the page showed cannot restart itself. `fleet.Supervised` was found only by searching godoc. | `docs/kit.md` shows it, with draining and closing. |
| "panics for a name that is taken" | A command and a message had the same name by mistake, and nothing panicked. Each sort of part has its own names. | godoc |
| `Follow` | The page did not say that it never returns by itself, or that an error of the context is its normal end. | `docs/kit.md` |
| The log of a new fleet | Each group said that its files "are being set aside", which reads like damage. | The message now begins with what is normal. |

# Metrics and the console

**The problem.** An operator must see latency across the whole fleet during a rollout, without Prometheus, and without the looking
becoming a load of its own.

## Where latency is measured

Quantiles cannot be added up, so the console needs every host's histogram, and so does Prometheus. The agent keeps one pair, and puts it
in the report that a status already fetches. Metrics and console are then both stateless views of that report, mounted with one line each.

| hook | ns a call, three runs |
|---|---|
| `prometheus.Histogram.Observe`, 41 buckets (a scratch benchmark, not kept) | 41, 44, 48 |
| ours: the bucket from the two leading bits, and two atomic additions | 20, 23, 36 |

`go test ./fleet -run xx -bench CommitHook -count 3`, one goroutine, on a shared 32-core Xeon that was busy with other work. The aim was a few ns,
and this misses it. It is paid once for each batch and each sync, not for each write, so it was left there. The price is coarse buckets: two for each doubling.

A wrong guess: that a commit is timed where it was proposed. A test that wrote through a follower counted none. It is timed on the leader.

## Which credential gathers

Giving hosts the operator's key would let one stolen host restart all the others. Having the browser ask every host would multiply the load
by the viewers. So a host gathers with its own certificate, which can only read, and shows the result only to operators. A browser seldom has a client
certificate, and a host's console goes down whenever the rollout reaches that host, so `afloat console` serves the same page from the operator's machine.

## What viewers cost

One answer is fetched, encoded and compressed once for all of them. For 600 synthetic hosts that takes 3.1 ms besides the fetching, and is 45 KB, or 3 KB
compressed (`go test ./fleet/console -run xx -bench Overview`, same machine). Separate consoles do not share.

`net/http/pprof` was not used: importing it puts unguarded profiles on `http.DefaultServeMux` of every application that links the package.

## What only looking found

The browser tests passed with all of these. Screenshots of a real rollout, and of the synthetic one, showed them.

- The progress bar was animated. When a stage appeared, its segment took over a neighbour's width, and one restarting host looked like seven.
- The headline counted a host as arrived while its tile still said "verifying", because the driver's claim lags the host's report.
- Outlining every tile of the present wave turned a zone of 120 into a mesh. Now only those that still wait are marked.
- A deposed leader that had not heard yet was shown as a second leader.

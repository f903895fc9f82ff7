# What is public in 0.1.0

Decision: a package is public if the manual shows a program that imports it, or if the signature of a public name needs it. Two packages were neither, and became internal.

## The problem

Packages had been made public for two reasons that have nothing to do with users. `kv` and `fleet` may not import the engine's internals, so whatever they shared with another package was public. And each feature got a package of its own at the top of the tree.
After a release, every exported name is a promise.

## The review

For each package we listed its importers, the pages of the manual that name it, today and at 4e5f285d, and the public signatures that use its types.

| package | verdict | why |
|---|---|---|
| `lobby` | internal | It limits unauthenticated connections. Two pages named it as an explanation, and no signature did. |
| `fleet/jsonfile` | internal | It parses the cluster file and the host's settings. Nothing named it. |
| `status` | public | The root package returns its types. Aliases of internal types show no fields in godoc. |
| `disk`, `backend/{blobdir,grouptable,syncguard,backendtest}` | public | The page on writing a backend uses each, as it did at 4e5f285d. |
| `route`, `move` | public | Clients import `route`, and `kit.Client.Move` takes a `move.Move`. Most of `move` serves only the author of another sharded state machine, and its comment says so. |
| `route/dispatch` | public | It is the closest call. `kv` is built on it, and `kv` is the proof that a service needs only the public API. The manual offers it for a client with its own protocol. |
| `replay` | public | Every kit service calls `replay.Main`. |
| `rehearsal` | public | `fleet.Client.Rehearse` takes its `Options` and returns its `Report`. |
| `switches` | public | It is how a program sets a switch. |
| `fleet/archive`, with `timeline`, `s3` and `keys` | public | `fleet.Client` takes their types. `s3` and `keys` are apart so that a host links neither a bucket client nor age. |
| `kv/password`, `kv/metrics`, `fleet/metrics`, `fleet/console` | public | A program that embeds a host or a proxy wires them in, and one that does not should not link them. |

`apidiff` against 4e5f285d then reports six incompatible changes: `lobby`, `Attest` in `backend.Backend`, and four names that served only a rollback to 93481c62. The changelog has each.
`make api` compares with the last commit whose subject is `release: v` and a number, so until 0.1.0 it compared with nothing. This comparison was run by hand.

## What we did not do

- **Hide the names that only our own packages use.** `fleet` drives a host through the root package's exported methods, such as those for probation and the record of recoveries. Hiding them needs a back door from `fleet` into the root package. Then a user could no longer write an operator of their own, which the import rules guarantee today.
- **Split `rehearsal` and `move`** into public types and an internal driver. It would hide about twenty names, at the price of two more packages and of an exception to the same import rule.

## A module that nobody could download

The module `hashicorp` required Afloat `v0.0.0`, and relied on a `replace` line, which Go ignores in a dependency. Every test passed, since all ran inside the checkout.

| option | result |
|---|---|
| Require `v0.1.0`. | Works only where the tag exists. A copy of the branch alone fails. |
| Merge the adapter into the main module. | Every user would get hashicorp/raft, raft-wal and two Bolt stores in their module graph. |
| Require the release commit's parent by its pseudo-version. | Chosen. It resolves with tags and without, and has the same library, since the release commit changes only the adapter's `go.mod`. |

`deploy/package/mark-release.sh` does that, and `deploy/package/check-as-user.sh` tries both cases from outside.

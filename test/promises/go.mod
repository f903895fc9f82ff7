module github.com/afloat-raft/afloat/test/promises

go 1.26.0

require (
	github.com/anishathalye/porcupine v1.3.1
	github.com/redis/go-redis/v9 v9.24.0
	golang.org/x/sys v0.50.0
)

require (
	filippo.io/hpke v0.4.0 // indirect
	github.com/cespare/xxhash/v2 v2.3.0 // indirect
	go.uber.org/atomic v1.12.0 // indirect
	golang.org/x/crypto v0.57.0 // indirect
)

require (
	filippo.io/age v1.4.0
	github.com/afloat-raft/afloat v0.1.0
	github.com/klauspost/compress v1.20.5
)

replace github.com/afloat-raft/afloat => ../..

module github.com/afloat-raft/afloat/test/interop

go 1.26.0

require (
	github.com/afloat-raft/afloat v0.1.0
	go.etcd.io/raft/v3 v3.7.0
)

require (
	golang.org/x/sys v0.50.0 // indirect
	google.golang.org/protobuf v1.36.12 // indirect
)

replace github.com/afloat-raft/afloat => ../..

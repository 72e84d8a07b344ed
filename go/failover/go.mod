// A module of its own, with the versions that etcd's client 3.5.0 uses, so that adding it to a
// program upgrades nothing.
//
// It must not require genproto, as `go mod tidy` would have it: that module has since been divided,
// so beside a newer client an import of it is ambiguous. The client brings the right one, and go.work
// does when this module is built by itself.
module tidewater/failover

go 1.22

require (
	google.golang.org/grpc v1.38.0
	google.golang.org/protobuf v1.26.0
)

require github.com/gogo/protobuf v1.3.2 // indirect

require (
	github.com/golang/protobuf v1.5.2 // indirect
	go.etcd.io/etcd/api/v3 v3.5.0
	golang.org/x/net v0.0.0-20210405180319-a5a99cb37ef4 // indirect
	golang.org/x/sys v0.0.0-20210510120138-977fb7262007 // indirect
	golang.org/x/text v0.3.5 // indirect
)

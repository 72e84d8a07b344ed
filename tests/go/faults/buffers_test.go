package faults

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// By default gRPC takes 1 MiB for any message over 32 KiB. A flood of 64 KiB writes then grows this
// process by tens of gigabytes in seconds, and the page faults stall the clients that time the server.
func init() {
	experimental.SetDefaultBufferPool(mem.NewTieredBufferPool(256, 4<<10, 16<<10, 32<<10, 128<<10, 1<<20))
}

// Command etcd is the real etcd server, built from its published module. The tests use it as
// the reference that Tidewater is compared with.
package main

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() {
	etcdmain.Main(os.Args)
}

// Command etcdctl is etcd's own command-line client, built from its published module, so that
// the tests can drive Tidewater with the tool that operators already use.
package main

import "go.etcd.io/etcd/etcdctl/v3/ctlv3"

func main() {
	ctlv3.MustStart()
}

// Package tidewater is the Go client of Tidewater. It works against etcd too.
//
// [Client.Join] starts an instance of a service in three round trips. It returns live [View]s of
// the keys that the instance follows, keeps its own keys registered, and enters its elections.
// All of that carries on through failed nodes and outages, and says when it cannot be relied on.
// [Instance.Leave] undoes it in order.
//
// A [Client] is also a [clientv3.KV]. A [Grant] is one too, whose calls are applied only while its
// lock or leadership is held.
//
// No lock can stop a holder that was paused from acting after its time. What stops it is the
// fencing token: have other systems refuse a [Grant.Token] below the highest that they have seen.
//
// A call waits for the store until its context ends. Everything is safe for concurrent use.
package tidewater

// Package beliefs plays the specification of a client, docs/clients.md, against the
// Rust, Go, Java and Python clients, as real processes on real nodes. The tests are behind the build
// tag "thirdparty", and `tests/compat/run beliefs` installs what they need.
//
// Each client has a subject, which judges nothing and plays one of these roles:
//
//	member    answers questions, for the scenarios of one rule each: see member_test.go
//	leaver    leaves while it works under a grant: see leaving_test.go
//	believer  is a service that prints what it takes to be true: see package belief
//	witness   prints all that it is told under load: see package witness
package beliefs

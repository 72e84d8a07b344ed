//go:build !linux

package tidewatertest

import "os/exec"

// endWithParent needs Linux. Elsewhere a test that panics leaves its store behind.
func endWithParent(*exec.Cmd) {}

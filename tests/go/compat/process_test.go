package compat

import (
	"bufio"
	"bytes"
	"io"
	"os/exec"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

// process is a running program whose output is read line by line.
type process struct {
	*exec.Cmd
	r     *rig
	stdin io.Writer
	lines *bufio.Scanner
}

// command returns a program that is asked to stop when the test ends or runs out of time.
func (r *rig) command(name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.ctx, name, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 15 * time.Second
	return cmd
}

// output runs a program to its end, and requires success.
func (r *rig) output(cmd *exec.Cmd) string {
	output, err := cmd.CombinedOutput()
	require.NoError(r.t, err, "%v\n%s", cmd.Args, output)
	return string(output)
}

// start runs a program in the background. If the test fails, it shows the end of its stderr.
func (r *rig) start(cmd *exec.Cmd) *process {
	const shownBytes = 4000
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdin, err := cmd.StdinPipe()
	require.NoError(r.t, err)
	stdout, err := cmd.StdoutPipe()
	require.NoError(r.t, err)
	require.NoError(r.t, cmd.Start())
	r.t.Cleanup(func() {
		// The test's context has ended, which stops the program. It may have been waited for already.
		_ = cmd.Wait()
		if r.t.Failed() {
			r.t.Logf("%v:\n%s", cmd.Args, stderr.Bytes()[max(0, stderr.Len()-shownBytes):])
		}
	})
	return &process{cmd, r, stdin, bufio.NewScanner(stdout)}
}

func (p *process) line() string {
	require.True(p.r.t, p.lines.Scan(), "%v ended early", p.Args)
	return p.lines.Text()
}

func (p *process) expect(lines ...string) {
	for _, line := range lines {
		require.Equal(p.r.t, line, p.line())
	}
}

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"os/exec"
	"strings"
)

// Every key of the data begins with one of these, as text and in base64.
const (
	dataMark       = dataPrefix
	dataMarkBase64 = "L2RhdGEv"
)

func (b *bench) commands() []job {
	var jobs []job
	for _, tool := range []struct{ name, binary, json, mark, status string }{
		{"tidewater", *tidewater, "--json", dataMark, "status"},
		{"etcdctl", *etcdctl, "--write-out=json", dataMarkBase64, "endpoint status"},
	} {
		command := func(words, input, mark string, want int) func(context.Context) error {
			return func(ctx context.Context) error {
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				cmd := exec.CommandContext(ctx, tool.binary, strings.Fields(words)...)
				cmd.Env = append(cmd.Environ(), "TIDEWATER_ENDPOINTS="+b.node.ClientURL, "ETCDCTL_ENDPOINTS="+b.node.ClientURL)
				cmd.Stdin = strings.NewReader(input)
				return runCommand(cmd, mark, want, strings.HasPrefix(words, "watch"))
			}
		}
		list := "get --prefix " + dataPrefix
		jobs = append(jobs, []job{
			{tool.name + ": 10 small puts", times(10, command("put /small v", "", "", 0))},
			{tool.name + ": 10 puts of 1 MiB", times(10, command("put /large", largeValue, "", 0))},
			{tool.name + ": 10 gets of 1 MiB", times(10, command("get /large", "", "vvvvvvvv", len(largeValue)/8))},
			{tool.name + ": 10 of status", times(10, command(tool.status, "", "127.", 1))},
			{tool.name + ": 10 of lock", times(10, command("lock /lock/command -- echo held", "", "held", 1))},
			{tool.name + ": list all", command(list, "", dataMark, *keys)},
			{tool.name + ": list all as JSON", command(list+" "+tool.json, "", tool.mark, *keys)},
			{tool.name + ": watch all from the start", command("watch --rev 1 --prefix "+dataPrefix, "", dataMark, *keys)},
		}...)
	}
	return jobs
}

// runCommand waits for the marks in the command's output, and then for its exit unless it is endless.
func runCommand(cmd *exec.Cmd, mark string, want int, endless bool) error {
	var complaint strings.Builder
	cmd.Stderr = &complaint
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	readErr := readMarks(output, mark, want)
	if endless && readErr == nil {
		defer cmd.Wait()
		return cmd.Cancel()
	}
	if err := errors.Join(readErr, errorOf(io.Copy(io.Discard, output)), cmd.Wait()); err != nil {
		return errors.Join(err, errors.New(complaint.String()))
	}
	return nil
}

// readMarks reads until mark has gone by want times.
func readMarks(from io.Reader, mark string, want int) error {
	scanner, needle := bufio.NewScanner(from), []byte(mark)
	scanner.Buffer(make([]byte, bufio.MaxScanTokenSize), bufio.MaxScanTokenSize)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		if at := bytes.Index(data, needle); at >= 0 {
			return at + len(needle), needle, nil
		}
		return max(0, len(data)-len(needle)), nil, nil
	})
	count := 0
	for count < want && scanner.Scan() {
		count++
	}
	return errors.Join(scanner.Err(), expect(count, want))
}

package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"tidewater"
)

// joinAll starts an instance for each line that it reads. scripts/bench-join.py describes the lines.
func joinAll(args []string) {
	fmt.Println("started")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fields := strings.Split(lines.Text(), "\t")
		go func() {
			began := time.Now()
			plan := tidewater.Plan{
				TTL: 8 * time.Second, Keys: map[string]string{}, Follow: rangesNamed(fields[2]),
				Elections: map[string]string{fields[3]: ""},
			}
			for _, key := range strings.Fields(fields[0]) {
				plan.Keys[key] = fields[1]
			}
			client := must(tidewater.New(tidewater.Config{Endpoints: strings.Split(args[0], ",")}))
			must(client.Join(context.Background(), plan))
			fmt.Println(time.Since(began).Nanoseconds())
		}()
	}
}

// rangesNamed takes names between spaces. One that ends in a slash is a prefix.
func rangesNamed(names string) (ranges []tidewater.Range) {
	for _, name := range strings.Fields(names) {
		if strings.HasSuffix(name, "/") {
			ranges = append(ranges, tidewater.Prefix(name))
		} else {
			ranges = append(ranges, tidewater.Key(name))
		}
	}
	return ranges
}

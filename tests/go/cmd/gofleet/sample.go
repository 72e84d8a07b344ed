package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const scrapeTimeout = 900 * time.Millisecond

// reading holds a node's gauges and counters, and its machine's. Zeros are left out.
type reading map[string]float64

func (r reading) add(name string, value float64) {
	if value != 0 && !math.IsNaN(value) && !math.IsInf(value, 0) {
		r[name] += value
	}
}

// sampleCommand prints a line of JSON at each whole second, until the node exits.
func sampleCommand(ctx context.Context, flags *flag.FlagSet, args []string) error {
	pid := flags.Int("pid", 0, "the node's process")
	url := flags.String("metrics", "", "the `URL` of its metrics, over plain HTTP")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if *pid < 1 || *url == "" {
		return errors.New("give -pid and -metrics")
	}
	return sample(ctx, *pid, *url, os.Stdout)
}

func sample(ctx context.Context, pid int, url string, out io.Writer) error {
	for ctx.Err() == nil {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		r := reading{"unix_time": float64(time.Now().UnixMilli()) / 1000}
		if err := errors.Join(r.addProcess(pid), r.addMachine()); errors.Is(err, os.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if r.addMetrics(url) != nil {
			r.add("scrape_failed", 1)
		}
		if err := json.NewEncoder(out).Encode(r); err != nil {
			return err
		}
	}
	return nil
}

func (r reading) addProcess(pid int) error {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return err
	}
	for _, thread := range threads {
		// A thread may end while it is read.
		if stat, err := thread.Stat(); err == nil {
			r.add("thread_cpu_seconds_total/"+stat.Comm, stat.CPUTime())
		}
		if disk, err := thread.IO(); err == nil {
			r.add("disk_read_bytes_total", float64(disk.ReadBytes))
			r.add("disk_written_bytes_total", float64(disk.WriteBytes))
		}
	}
	return nil
}

func (r reading) addMachine() error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, statErr := fs.Stat()
	cpu := stat.CPUTotal
	r.add("machine_busy_seconds_total", cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ)
	r.add("machine_steal_seconds_total", cpu.Steal)
	links, linksErr := fs.NetDev()
	for name, link := range links {
		r.add("received_packets_total/"+name, float64(link.RxPackets))
		r.add("sent_packets_total/"+name, float64(link.TxPackets))
		r.add("sent_bytes_total/"+name, float64(link.TxBytes))
	}
	return errors.Join(statErr, linksErr)
}

// addMetrics leaves out the histograms' buckets.
func (r reading) addMetrics(url string) error {
	reply, err := (&http.Client{Timeout: scrapeTimeout}).Get(url)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	lines := bufio.NewScanner(reply.Body)
	for lines.Scan() {
		line := lines.Text()
		space := strings.LastIndexByte(line, ' ')
		if space < 0 || line[0] == '#' || strings.Contains(line, "_bucket{") {
			continue
		}
		value, err := strconv.ParseFloat(line[space+1:], 64)
		if err != nil {
			return err
		}
		r.add(line[:space], value)
	}
	return lines.Err()
}

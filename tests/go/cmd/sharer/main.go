// Command sharer is the Go module's subject in the check that package holds describes.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewater"
	"tidewater/tests/internal/holds"
)

const (
	step         = 20 * time.Millisecond
	stepsPerLock = 4
	writeTimeout = 2 * time.Second
	// Only one in so many grants writes, since a holder whose write hangs reports nothing.
	writingShare = 4
)

func main() {
	var ttl, limit, partitions int
	_, err := fmt.Sscan(strings.Join(os.Args[2:], " "), &ttl, &limit, &partitions)
	check(err)
	ctx := context.Background()
	client, err := tidewater.New(tidewater.Config{Endpoints: strings.Split(os.Args[1], ","), FixedEndpoints: true})
	check(err)
	instance, err := client.Join(ctx, tidewater.Plan{TTL: time.Duration(ttl) * time.Second})
	check(err)
	go contend(instance, holds.Permit, func(s *tidewater.Session) (*tidewater.Grant, error) { return s.Acquire(ctx, "/pool", limit) })
	go contend(instance, holds.Reader, func(s *tidewater.Session) (*tidewater.Grant, error) { return s.RLock(ctx, "/table") })
	go contend(instance, holds.Writer, func(s *tidewater.Session) (*tidewater.Grant, error) {
		// The rest lets readers gather between two writers.
		time.Sleep(time.Second)
		return s.Lock(ctx, "/table")
	})
	go func() {
		err := instance.Assign(ctx, tidewater.Assignment{Name: "/orders", Partitions: partitions},
			func(ctx context.Context, partition int, grant *tidewater.Grant) error {
				for ctx.Err() == nil {
					act(holds.Partition, partition, grant, 1)
				}
				// A partition must not move while its work is slow to stop.
				act(holds.Partition, partition, grant, stepsPerLock)
				if grant.Err() != nil {
					// Only the fence stops this write from being applied beside a successor's.
					fmt.Println(holds.Partition, partition, grant.Token(), 0, write(grant))
				}
				return nil
			})
		if !errors.Is(err, tidewater.ErrClosed) {
			log.Fatal("Assign ended: ", err)
		}
	}()
	_, err = io.Copy(io.Discard, os.Stdin)
	check(errors.Join(err, instance.Leave(ctx, nil)))
}

func contend(instance *tidewater.Instance, kind holds.Kind, acquire func(*tidewater.Session) (*tidewater.Grant, error)) {
	for {
		session, err := instance.Session(context.Background())
		if errors.Is(err, tidewater.ErrClosed) {
			return
		}
		check(err)
		if grant, err := acquire(session); !errors.Is(err, tidewater.ErrSessionLost) {
			check(err)
			act(kind, 0, grant, stepsPerLock)
			check(grant.Release(context.Background()))
		}
	}
}

func act(kind holds.Kind, partition int, grant *tidewater.Grant, steps int) {
	for range steps {
		var now unix.Timespec
		check(unix.ClockGettime(unix.CLOCK_MONOTONIC, &now))
		if grant.Err() != nil {
			return
		}
		var revision int64
		if (grant.Token()+int64(partition))%writingShare == 0 {
			revision = write(grant)
		}
		fmt.Println(kind, partition, grant.Token(), now.Nano(), revision)
		time.Sleep(step)
	}
}

// write returns the write's revision, or 0 if it failed.
func write(grant *tidewater.Grant) int64 {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	reply, err := grant.Put(ctx, "/written", "")
	if err != nil {
		return 0
	}
	return reply.Header.Revision
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

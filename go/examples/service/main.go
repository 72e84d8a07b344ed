// Command service registers itself, follows its peers and, while it leads, writes to a database
// that refuses any earlier leader.
package main

import (
	"context"
	"database/sql"
	"errors"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	_ "github.com/mattn/go-sqlite3"

	"tidewater"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	name, peers := os.Getenv("NAME"), tidewater.Service("settlement")
	db := must(sql.Open("sqlite3", os.Getenv("DATABASE")))
	client := must(tidewater.New(tidewater.Config{
		Endpoints: strings.Split(os.Getenv("TIDEWATER_ENDPOINTS"), ","),
		CAFile:    os.Getenv("TIDEWATER_CACERT"), CertFile: os.Getenv("TIDEWATER_CERT"), KeyFile: os.Getenv("TIDEWATER_KEY"),
	}))
	instance := must(client.Join(ctx, tidewater.Plan{
		TTL:       8 * time.Second,
		Keys:      map[string]string{tidewater.ServiceKey("settlement", name): name + ":8080"},
		Follow:    []tidewater.Range{peers},
		Elections: map[string]string{"/election/settlement": name},
	}))
	// The context of this function ends with the leadership. Lead then waits to win again.
	err := instance.Candidacy("/election/settlement").Lead(ctx, func(ctx context.Context, grant *tidewater.Grant) error {
		log.Printf("leading with token %d among %d peers", grant.Token(), len(instance.View(peers).Snapshot().KVs))
		// Claim the database before reading it, so that no earlier leader can change what was read.
		_, err := db.ExecContext(ctx, "UPDATE fence SET token = ?1 WHERE token < ?1", grant.Token())
		for ; err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = db.ExecContext(ctx, "INSERT INTO ledger (token, leader) SELECT token, ? FROM fence WHERE token = ?", name, grant.Token())
		}
		return err
	})
	leaving, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if left := instance.Leave(leaving, nil); left != nil || ctx.Err() == nil {
		log.Fatal(errors.Join(err, left))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

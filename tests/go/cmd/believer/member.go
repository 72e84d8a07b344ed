package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"tidewater"
)

// member answers questions about its state. beliefs/member_test.go has its settings and its answers.
type member struct {
	instance *tidewater.Instance
	views    []*tidewater.View
	grant    atomic.Pointer[tidewater.Grant]
	failures atomic.Int64
}

func answer(args []string) {
	ctx, questions := context.Background(), bufio.NewScanner(os.Stdin)
	config := tidewater.Config{Endpoints: strings.Split(args[0], ","), FixedEndpoints: os.Getenv("LEARNS") == ""}
	if config.Password = os.Getenv("PASSWORD"); config.Password != "" {
		config.Username = "root"
	}
	if folder := os.Getenv("TLS"); folder != "" {
		config.CAFile, config.CertFile, config.KeyFile = folder+"/ca.pem", folder+"/cert.pem", folder+"/key.pem"
	}
	client := must(tidewater.New(config))
	if config.CAFile != "" {
		fmt.Println("loaded")
		// The files are read again at each connection, and have changed by the next line.
		questions.Scan()
	}
	m := joinMember(ctx, client)
	for questions.Scan() {
		// The other libraries' calls have such a limit of their own.
		call, cancel := context.WithTimeout(ctx, 10*time.Second)
		switch questions.Text() {
		case "put":
			fmt.Println(outcome(client.Put(call, "written", "")))
		case "get":
			fmt.Println(outcome(client.Get(call, "written")))
		case "leave":
			fmt.Println(outcome(nil, m.instance.Leave(ctx, nil)))
		case "lead":
			fmt.Println(m.leadAndTry(ctx, os.Getenv("ELECTION"), questions))
		case "watch":
			fmt.Println(watchOwnPut(ctx, client, questions))
		default:
			fmt.Println(m.state())
		}
		cancel()
	}
}

func joinMember(ctx context.Context, client *tidewater.Client) *member {
	plan, election := tidewater.Plan{Follow: rangesNamed(os.Getenv("VIEWS"))}, os.Getenv("ELECTION")
	if key := os.Getenv("KEY"); key != "" {
		plan.TTL, plan.Keys = 8*time.Second, map[string]string{key: "member", key + "2": "member"}
	}
	if os.Getenv("PATIENT") != "" {
		plan.Patient = plan.Follow
	}
	if election != "" {
		plan.Elections = map[string]string{election: ""}
	}
	instance := must(client.Join(ctx, plan))
	m := &member{instance: instance}
	for _, keys := range plan.Follow {
		m.views = append(m.views, instance.View(keys))
	}
	if election != "" && os.Getenv("ONCE") == "" {
		go m.keepLeading(ctx, instance.Candidacy(election))
	}
	for name := range strings.FieldsSeq(os.Getenv("READS")) {
		go func() {
			if grant, err := must(instance.Session(ctx)).RLock(ctx, name); err == nil {
				_ = grant.Release(ctx)
			}
		}()
	}
	return m
}

func (m *member) keepLeading(ctx context.Context, candidacy *tidewater.Candidacy) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		if candidacy.Lead(ctx, func(leading context.Context, grant *tidewater.Grant) error {
			m.grant.Store(grant)
			<-leading.Done()
			return nil
		}) != nil {
			m.failures.Add(1)
		}
	}
}

func (m *member) leadAndTry(ctx context.Context, election string, questions *bufio.Scanner) bool {
	_ = m.instance.Candidacy(election).Lead(ctx, func(context.Context, *tidewater.Grant) error {
		if fmt.Println("leading"); questions.Scan() && questions.Text() == "fail" {
			return errors.New("the work failed")
		}
		return nil
	})
	grant, err := must(m.instance.Session(ctx)).TryLock(ctx, election)
	return err == nil && grant.Release(ctx) == nil
}

func watchOwnPut(ctx context.Context, client *tidewater.Client, questions *bufio.Scanner) string {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	after := must(client.Put(ctx, "written", "")).Header.Revision
	must(client.Put(ctx, "written", ""))
	for changes, err := range client.Watch(watching, tidewater.Key("written"), after) {
		switch {
		case errors.Is(err, tidewater.ErrReplaced):
			return "replaced"
		case err == nil && len(changes.Events[0].Kv.Value) > 0:
			return "changed"
		case err == nil:
			fmt.Println("watching")
			questions.Scan()
			must(client.Put(ctx, "written", "again"))
			time.AfterFunc(time.Minute, stop)
		}
	}
	return "silent"
}

func (m *member) state() (token, failures int64, keys int, x string, ageMillis int64) {
	if grant := m.grant.Load(); grant != nil && grant.Err() == nil {
		token = grant.Token()
	}
	x = "0"
	for i, view := range m.views {
		snapshot := view.Snapshot()
		keys, ageMillis = keys+len(snapshot.KVs), max(ageMillis, snapshot.Age.Milliseconds())
		for _, kv := range snapshot.KVs {
			if i == 0 && strings.HasSuffix(string(kv.Key), "/x") {
				x = string(kv.Value)
			}
		}
	}
	return token, m.failures.Load(), keys, x, ageMillis
}

func outcome(_ any, err error) string {
	switch {
	case err == nil:
		return "done"
	case errors.Is(err, tidewater.ErrOutcomeUnknown):
		return "unknown"
	}
	return "failed"
}

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

const (
	dataValueBytes = 1024
	maxTxnOps      = 128
	loaders        = 32
	loadTimeout    = time.Minute
	redialInterval = 20 * time.Millisecond
)

// store says how to reach the cluster under test.
type store struct {
	Endpoints         []string
	CACert, Cert, Key string
}

// config gives etcd's defaults. The files are read once, and not at each handshake.
func (s store) config() (clientv3.Config, error) {
	config := clientv3.Config{Endpoints: s.Endpoints, Logger: zap.NewNop()}
	if len(s.Endpoints) == 0 {
		return config, errors.New("give -endpoints")
	}
	if s.CACert == "" && s.Cert == "" {
		return config, nil
	}
	var err error
	if config.TLS, err = (transport.TLSInfo{TrustedCAFile: s.CACert}).ClientConfig(); err != nil || s.Cert == "" {
		return config, err
	}
	pair, err := tls.LoadX509KeyPair(s.Cert, s.Key)
	config.TLS.Certificates = []tls.Certificate{pair}
	return config, err
}

// dial is for the instrument's own calls. It does not back off, so it sees when a node is back.
func (s store) dial() (*clientv3.Client, error) {
	config, err := s.config()
	if err != nil {
		return nil, err
	}
	config.DialOptions = []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: redialInterval, Multiplier: 1, MaxDelay: redialInterval},
		MinConnectTimeout: callTimeout,
	})}
	return clientv3.New(config)
}

// insist repeats one of the instrument's own calls until it succeeds, or ctx ends.
func insist[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	for {
		value, err := within(ctx, call)
		if err == nil || ctx.Err() != nil {
			return value, err
		}
		time.Sleep(redialInterval)
	}
}

// within gives one call its deadline.
func within[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx)
}

// load writes the config keys, and data that does not compress.
func load(ctx context.Context, s store, dataKeys int) error {
	client, err := s.dial()
	if err != nil {
		return err
	}
	defer client.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	fill := func(count int, key func(int) string, valueBytes int) {
		for first := 0; first < count && ctx.Err() == nil; first += maxTxnOps {
			group.Go(func() error {
				var puts []clientv3.Op
				for rank := first; rank < min(count, first+maxTxnOps); rank++ {
					puts = append(puts, clientv3.OpPut(key(rank), randomValue(valueBytes)))
				}
				ctx, cancel := context.WithTimeout(ctx, loadTimeout)
				defer cancel()
				_, err := insist(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
					return client.Txn(ctx).Then(puts...).Commit()
				})
				return err
			})
		}
	}
	fill(dataKeys, dataKey, dataValueBytes)
	fill(configKeys, configKey, plainValueBytes)
	if err := group.Wait(); err != nil {
		return fmt.Errorf("load the keys: %w", err)
	}
	return nil
}

package clusters

import (
	"context"
	"log/slog"

	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"tidewater"
)

func (c *etcdClient) NewLock(ctx context.Context, dir string, kind LockKind) (lock Lock, err error) {
	if kind == Module && c.isTidewater {
		config := tidewater.Config{Endpoints: c.api.Endpoints(), FixedEndpoints: true, Logger: slog.New(slog.DiscardHandler)}
		if c.module, err = tidewater.New(config); err != nil {
			return nil, err
		}
		session, err := c.module.NewSession(ctx, sessionTTL)
		return &moduleLock{session: session, name: dir}, err
	}
	if err := c.OpenSession(ctx); err != nil {
		return nil, err
	}
	if kind == LockCall {
		request := &v3lockpb.LockRequest{Name: []byte(dir), Lease: int64(c.session.Lease())}
		return &lockCall{api: v3lockpb.NewLockClient(c.api.ActiveConnection()), request: request}, nil
	}
	return concurrency.NewMutex(c.session, dir), nil
}

type lockCall struct {
	api     v3lockpb.LockClient
	request *v3lockpb.LockRequest
	key     []byte
}

func (l *lockCall) Lock(ctx context.Context) error {
	reply, err := l.api.Lock(ctx, l.request)
	l.key = reply.GetKey()
	return err
}

func (l *lockCall) Unlock(ctx context.Context) error {
	_, err := l.api.Unlock(ctx, &v3lockpb.UnlockRequest{Key: l.key})
	return err
}

type moduleLock struct {
	session *tidewater.Session
	name    string
	grant   *tidewater.Grant
}

func (l *moduleLock) Lock(ctx context.Context) (err error) {
	l.grant, err = l.session.Lock(ctx, l.name)
	return err
}

func (l *moduleLock) Unlock(ctx context.Context) error { return l.grant.Release(ctx) }

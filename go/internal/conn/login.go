package conn

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
)

// restAfterWrongPassword is long because each password costs the node a slow hash.
const restAfterWrongPassword = time.Second

// login is a link's latest attempt to log in, which all its calls share.
type login struct {
	mu     sync.Mutex
	latest *token
	// silences counts the attempts that went unanswered.
	silences atomic.Int32
}

// token's fields are valid once done is closed.
type token struct {
	done    chan struct{}
	text    string
	failure *failure
}

// authorize adds a call's metadata to ctx. The login runs apart from the call, whose deadline may
// be too short for it.
func (l *Link) authorize(ctx context.Context) (context.Context, *token, error) {
	// A node that has no leader then refuses the call, where it would otherwise hold it.
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	if l.router.Credentials == nil {
		return ctx, nil, nil
	}
	l.login.mu.Lock()
	if l.login.latest == nil {
		l.login.latest = &token{done: make(chan struct{})}
		go l.logIn(l.login.latest)
	}
	t := l.login.latest
	l.login.mu.Unlock()
	select {
	case <-t.done:
	case <-ctx.Done():
		return nil, nil, &failure{kind: broken, err: ctx.Err(), unsent: true}
	}
	if t.failure != nil {
		return nil, nil, t.failure
	}
	if t.text != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, t.text)
	}
	return ctx, t, nil
}

func (l *Link) logIn(t *token) {
	defer close(t.done)
	user, password := l.router.Credentials()
	var reply pb.AuthenticateResponse
	f := l.send(l.ctx, &Retry{silences: int(l.login.silences.Load())}, pb.Auth_Authenticate_FullMethodName, &pb.AuthenticateRequest{Name: user, Password: password}, &reply)
	if f == nil || errors.Is(f.err, rpctypes.ErrAuthNotEnabled) {
		t.text = reply.Token
		l.router.hasLoggedIn.Store(true)
		return
	}
	if t.failure, f.unsent = f, true; f.kind == unanswered {
		l.login.silences.Add(1)
	}
	if f.kind != final {
		l.login.forget(t)
		return
	}
	f.kind = loginRefused
	l.router.Log.Warn("cannot log in", "user", user, "cause", f.err)
	time.AfterFunc(restAfterWrongPassword, func() { l.login.forget(t) })
}

func (l *login) forget(t *token) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest == t {
		l.latest = nil
	}
}

package clusters

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"tidewater"
	"tidewater/tests/internal/cluster"
)

// etcdStore is Tidewater or etcd. Both are driven through etcd's Go client.
type etcdStore struct {
	*cluster.Cluster
	isTidewater bool
}

// StartEtcdAPI starts five nodes of a tidewater or etcd binary.
func StartEtcdAPI(binary string, at Placement) (Store, error) {
	c, err := cluster.Start(cluster.Config{
		Command: cluster.Command(binary), Size: voters, Direct: true, Dir: at.Dir, Cores: at.Cores, FirstCore: at.FirstCore,
	})
	return etcdStore{c, len(cluster.Command(binary)) > 1}, err
}

func (s etcdStore) Dial(node int) (Client, error) {
	client, err := s.Nodes()[node].Client()
	if err != nil {
		return nil, err
	}
	return &etcdClient{api: client, isTidewater: s.isTidewater}, nil
}

func (s etcdStore) PIDs() (pids []int) {
	for _, node := range s.Nodes() {
		pids = append(pids, node.PID())
	}
	return pids
}

type etcdClient struct {
	api         *clientv3.Client
	session     *concurrency.Session
	isTidewater bool
	module      *tidewater.Client
}

// MakeDir has nothing to do, since the key space is flat.
func (c *etcdClient) MakeDir(context.Context, string) error { return nil }

func (c *etcdClient) Create(ctx context.Context, key, value string) error {
	_, err := c.api.Put(ctx, key, value)
	return err
}

func (c *etcdClient) Put(ctx context.Context, key, value string) (int64, error) {
	reply, err := c.api.Put(ctx, key, value)
	if err != nil {
		return 0, err
	}
	return reply.Header.Revision, nil
}

func (c *etcdClient) Get(ctx context.Context, key string) (string, error) {
	value, _, err := c.get(ctx, key)
	return value, err
}

func (c *etcdClient) get(ctx context.Context, key string) (value string, revision int64, err error) {
	reply, err := c.api.Get(ctx, key)
	if err != nil {
		return "", 0, err
	}
	if len(reply.Kvs) != 1 {
		return "", 0, fmt.Errorf("%s does not exist", key)
	}
	return string(reply.Kvs[0].Value), reply.Header.Revision, nil
}

func (c *etcdClient) OpenSession(ctx context.Context) error {
	lease, err := c.api.Grant(ctx, int64(sessionTTL.Seconds()))
	if err == nil {
		c.session, err = concurrency.NewSession(c.api, concurrency.WithLease(lease.ID), concurrency.WithTTL(int(lease.TTL)))
	}
	return err
}

func (c *etcdClient) Register(ctx context.Context, key, value string) error {
	_, err := c.api.Put(ctx, key, value, clientv3.WithLease(c.session.Lease()))
	return err
}

func (c *etcdClient) WatchKey(ctx context.Context, key string, report func(string)) error {
	value, revision, err := c.get(ctx, key)
	if err != nil {
		return err
	}
	report(value)
	return c.watch(ctx, key, revision, func(event *clientv3.Event) { report(string(event.Kv.Value)) })
}

func (c *etcdClient) WatchDir(ctx context.Context, dir string, report func(int)) error {
	list, err := c.api.Get(ctx, dir+"/", clientv3.WithPrefix())
	if err != nil {
		return err
	}
	keys := len(list.Kvs)
	report(keys)
	return c.watch(ctx, dir+"/", list.Header.Revision, func(event *clientv3.Event) {
		if event.IsCreate() {
			keys++
		} else if event.Type == clientv3.EventTypeDelete {
			keys--
		}
		report(keys)
	}, clientv3.WithPrefix())
}

// watch returns once the server has confirmed a watch of the changes after a revision.
func (c *etcdClient) watch(ctx context.Context, key string, after int64, handle func(*clientv3.Event), options ...clientv3.OpOption) error {
	replies := c.api.Watch(ctx, key, append(options, clientv3.WithRev(after+1), clientv3.WithCreatedNotify())...)
	if first := <-replies; !first.Created || first.Canceled {
		return fmt.Errorf("the watch of %s was not created: %v", key, first.Err())
	}
	go func() {
		for reply := range replies {
			for _, event := range reply.Events {
				handle(event)
			}
		}
	}()
	return nil
}

// Campaign follows concurrency.Election, which does not tell when its candidate has entered.
func (c *etcdClient) Campaign(ctx context.Context, dir string, elected func()) error {
	key := fmt.Sprintf("%s/%x", dir, c.session.Lease())
	reply, err := c.api.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, "", clientv3.WithLease(c.session.Lease()))).Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		return err
	}
	created := reply.Header.Revision
	if !reply.Succeeded {
		created = reply.Responses[0].GetResponseRange().Kvs[0].CreateRevision
	}
	go func() {
		if retry(ctx, func() error { return c.awaitTurn(ctx, dir, created) }) == nil {
			elected()
		}
	}()
	return nil
}

func (c *etcdClient) awaitTurn(ctx context.Context, dir string, created int64) error {
	for {
		older, err := c.api.Get(ctx, dir+"/", append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(created-1))...)
		if err != nil || len(older.Kvs) == 0 {
			return err
		}
		watching, cancel := context.WithCancel(ctx)
		<-c.api.Watch(watching, string(older.Kvs[0].Key), clientv3.WithRev(older.Header.Revision+1))
		cancel()
	}
}

func (c *etcdClient) Close() {
	if c.module != nil {
		_ = c.module.Close()
	}
	if c.session != nil {
		_ = c.session.Close() // A lease that is not revoked expires.
	}
	_ = c.api.Close()
}

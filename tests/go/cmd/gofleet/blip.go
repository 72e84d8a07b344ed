package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// launchTime lets the workers start before their first instance is due.
	launchTime = 500 * time.Millisecond
	// lingerTime is how long past its TTL the last instance must keep its session.
	lingerTime = 2 * time.Second
	// countTime is allowed for counting a fleet's keys before it is killed.
	countTime    = 2 * time.Second
	pollInterval = 250 * time.Millisecond
)

// share is what one machine plays: every Shares-th instance, from number Share-1.
type share struct {
	store
	plan
	Share int
	// FirstCore, if not zero, keeps the workers off the cores below it.
	FirstCore int
}

// blip is one share's course through a run. Shares have no connections to each other. They have
// synchronized clocks, and agree through the store on when a fleet is ready.
type blip struct {
	share
	blipAfter, outage, giveUp, lifetime time.Duration
	once                                bool
}

// play returns a record of each fleet that it started.
func (b blip) play(ctx context.Context) (records []*record, err error) {
	if err := b.settle(); err != nil {
		return nil, err
	}
	var fleets []*fleet
	defer func() {
		for _, f := range fleets {
			records = append(records, f.result())
		}
	}()
	if !b.once {
		old, err := launch(ctx, b.share)
		if err != nil {
			return nil, err
		}
		fleets = append(fleets, old)
		b.Blip = b.Start.Add(b.blipAfter)
		if b.blipAfter == 0 {
			b.Blip, err = old.awaitAll(ctx, b.giveUp)
			b.Blip = b.Blip.Add(lingerTime + countTime)
		}
		if old.end(ctx, b.Blip); err != nil {
			return nil, err
		}
		b.Start = b.Blip.Add(b.outage)
	}
	fresh, err := launch(ctx, b.share)
	if err != nil {
		return nil, err
	}
	fleets = append(fleets, fresh)
	if b.lifetime != 0 {
		fresh.end(ctx, b.Start.Add(b.lifetime))
		return nil, nil
	}
	allReady, err := fresh.awaitAll(ctx, b.giveUp)
	fresh.end(ctx, allReady.Add(b.session()+lingerTime+countTime))
	return nil, err
}

// settle checks the settings, and fills in the defaults.
func (b *blip) settle() error {
	if b.EndpointsEach == 0 {
		b.EndpointsEach = len(b.Endpoints)
	}
	if b.Start.IsZero() && b.Shares == 1 {
		b.Start = time.Now().Add(launchTime)
	}
	_, err := b.config()
	switch {
	case err != nil:
		return err
	case b.Instances < 1 || b.TTL < 1 || b.Ramp < 0 || b.outage < 0:
		return errors.New("-instances and -ttl must be above zero, and -ramp and -outage not below")
	case min(b.ServiceSize, b.ServicesWatched, b.ConfigsWatched, b.ValueBytes, b.DataKeysEach) < 0:
		return errors.New("no size or count of the fleet may be below zero")
	case b.Share < 1 || b.Share > b.Shares || b.Shares > b.Instances:
		return fmt.Errorf("there is no share %d/%d of %d instances", b.Share, b.Shares, b.Instances)
	case b.EndpointsEach < 1 || b.EndpointsEach > len(b.Endpoints):
		return fmt.Errorf("-endpoints-each must be from 1 to %d", len(b.Endpoints))
	case b.blipAfter != 0 && b.blipAfter < b.Ramp+countTime:
		return fmt.Errorf("-blip-after must be at least %s more than -ramp", countTime)
	case b.lifetime != 0 && b.lifetime < b.Ramp+countTime:
		return fmt.Errorf("-lifetime must be at least %s more than -ramp", countTime)
	case time.Now().After(b.Start):
		return errors.New("give every share the same -start, in the future")
	}
	return nil
}

// awaitAll returns the moment at which every share was ready or had given up. All get the same
// answer, so that none kills its instances while another still measures.
func (f *fleet) awaitAll(ctx context.Context, giveUp time.Duration) (time.Time, error) {
	limit := f.Start.Add(f.Ramp + giveUp)
	select {
	case <-f.allReady:
	case <-time.After(time.Until(limit)):
	}
	ctx, cancel := context.WithDeadline(ctx, limit.Add(2*callTimeout))
	defer cancel()
	prefix, now := "/gofleet/"+f.name(), time.Now().Format(time.RFC3339Nano)
	_, err := insist(ctx, func(ctx context.Context) (*clientv3.PutResponse, error) {
		return f.client.Put(ctx, fmt.Sprint(prefix, f.Share), now)
	})
	var shares *clientv3.GetResponse
	for err == nil && (shares == nil || len(shares.Kvs) < f.Shares) {
		time.Sleep(pollInterval)
		shares, err = insist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
			return f.client.Get(ctx, prefix, clientv3.WithPrefix())
		})
	}
	if err != nil {
		return limit, fmt.Errorf("hear from all %d shares: %w", f.Shares, err)
	}
	moments := make([]time.Time, len(shares.Kvs))
	for i, kv := range shares.Kvs {
		err = errors.Join(err, moments[i].UnmarshalText(kv.Value))
	}
	return slices.MaxFunc(moments, time.Time.Compare), err
}

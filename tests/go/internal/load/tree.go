package load

import (
	"context"
	"strings"
	"time"

	"tidewater/tests/internal/history"
)

const (
	// TreeWatch is the name of the tree's watches in the record.
	TreeWatch = "tree"

	treeDepth          = 3
	treeWatchesPerNode = 8
	meanWatchLife      = 3 * time.Second
	// treeSloth is how much longer the tree's workers rest than others, since lists fill the record.
	treeSloth = 3
)

// branches make the tree's keys. They start alike and vary in length, so keys are prefixes of
// other keys, and prefixes end at any byte.
var branches = []string{"a", "ab", "b/", "b/" + strings.Repeat("long", 17)}

// Tree changes a tree of keys while every node lists and watches its nested parts. The same few
// lists come again and again in different shapes, so one that a node keeps too long, or mistakes
// for another, shows. Each watch has a stream of its own, on a connection that it shares.
func (l *Load) Tree(pause time.Duration) {
	for position := range l.Endpoints() {
		for _, step := range []func(context.Context, *Client){l.changeTree, l.listTree} {
			l.Go(func(ctx context.Context) {
				for l.dawdle(ctx, treeSloth*pause) {
					step(ctx, l.slot(position))
				}
			})
		}
		for stream := range treeWatchesPerNode {
			l.Go(func(ctx context.Context) {
				for l.dawdle(ctx, retryPause) {
					l.watchTree(ctx, position, stream)
				}
			})
		}
	}
}

// path returns a key of the tree, between two depths.
func (l *Load) path(least, most int) string {
	path := l.Key("tree/")
	for range least + l.random.IntN(most-least+1) {
		path += branches[l.random.IntN(len(branches))]
	}
	return path
}

// subtree is usually a prefix, and otherwise lies between any two keys.
func (l *Load) subtree(least, most int) history.Range {
	from, to := l.path(least, most), l.path(least, most)
	if from < to && l.chance(3) {
		return history.Range{Key: from, End: to}
	}
	return history.Prefixed(from)
}

func (l *Load) someShape() *history.Shape {
	if l.chance(2) {
		return &history.Shape{}
	}
	shape := &history.Shape{KeysOnly: l.chance(3), CountOnly: l.chance(6), Descending: l.chance(4), Limit: l.random.Int64N(2) * l.random.Int64N(20)}
	if l.chance(4) {
		shape.MinMod = l.pastRevision()
	}
	return shape
}

// changeTree lists a part of the tree on some node, changes it, and lists it there again.
func (l *Load) changeTree(ctx context.Context, c *Client) {
	parent, reader := l.path(0, treeDepth-1), l.slot(l.random.Int())
	key := parent + branches[l.random.IntN(len(branches))]
	list := history.Op{Range: history.Prefixed(parent), Shape: l.someShape()}
	if l.chance(2) {
		reader = c
	}
	listed := reader.Read(ctx, list).Outcome == history.OK
	switch {
	case l.chance(30):
		c.Delete(ctx, history.Prefixed(key))
	case l.chance(6):
		c.Delete(ctx, history.Range{Key: key})
	case l.chance(4):
		c.PutBetweenLists(ctx, key, list)
	default:
		c.Put(ctx, key, l.random.IntN(1<<l.random.IntN(12)), 0)
	}
	if listed {
		reader.Read(ctx, list)
	}
}

func (l *Load) listTree(ctx context.Context, c *Client) {
	list := history.Op{Range: l.subtree(0, 2), Shape: l.someShape(), Serializable: l.chance(3)}
	if l.chance(5) {
		list.At = max(l.Log.Watch().Start, l.Head()-l.random.Int64N(100))
	}
	c.Read(ctx, list)
}

// watchTree watches for a while, and then until the watch has all that the log had by then. So one
// that matches nothing stays to the end of the run, and is reported.
func (l *Load) watchTree(ctx context.Context, position, stream int) {
	watch := history.Watch{Name: TreeWatch, Range: l.subtree(0, treeDepth), Start: l.Log.Next(), PrevKV: l.chance(3)}
	if l.chance(5) {
		watch.Range = history.Range{Key: l.path(1, treeDepth)}
	}
	if l.chance(4) {
		watch.NoPuts = l.chance(2)
		watch.NoDeletes = !watch.NoPuts
	}
	follower, served := NewFollower(watch), make(chan struct{})
	l.Watch(follower, func(life context.Context) {
		life, end := context.WithCancel(life)
		defer end()
		go func() {
			select {
			case <-served:
				end()
			case <-life.Done():
			}
		}()
		l.stay(OnStream(life, stream), follower, position)
	})
	if l.dawdle(ctx, meanWatchLife) && follower.Reach(ctx, l.Log.Last(&watch)) {
		close(served)
	}
}

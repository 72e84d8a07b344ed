package tidewater

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tidewater/internal/clock"
)

const (
	// The file is this line with the SHA-256 of the rest, and then savedViews as JSON.
	fileHeading = "tidewater views 1 %x"
	saveEvery   = 5 * time.Second
	// Views that have not changed are saved too, or the file would grow too old.
	savesPerMaxAge = 4
)

// viewFile keeps views for a start while the store is down. It is never a point to resume from: the
// first contact lists afresh, so a restore or another cluster cannot be spliced onto it.
type viewFile struct {
	set    *viewSet
	path   string
	maxAge time.Duration

	// What the last save held.
	changes   uint64
	confirmed time.Time
}

type savedViews struct {
	// Addresses are all that can be known of the cluster without asking it.
	Addresses []string
	Cluster   uint64
	Confirmed time.Time
	Views     []savedView
}

type savedView struct {
	Key, End []byte
	Revision int64
	KVs      []*mvccpb.KeyValue
}

// load reports whether it filled the views.
func (f *viewFile) load() bool {
	saved, err := f.read()
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			f.set.client.log.Warn("ignoring the view file", "path", f.path, "cause", err)
		}
		return false
	}
	f.set.cluster, f.set.confirmed = saved.Cluster, clock.Now()-clock.Moment(time.Since(saved.Confirmed))
	for i, view := range f.set.views {
		view.replace(saved.Views[i].KVs, saved.Views[i].Revision)
	}
	return true
}

// read returns the views in the set's order.
func (f *viewFile) read() (saved savedViews, err error) {
	info, err := os.Stat(f.path)
	if err != nil {
		return saved, err
	}
	if runtime.GOOS != "windows" && info.Mode().Perm()&0o077 != 0 {
		return saved, fmt.Errorf("it is open to other users, with mode %v", info.Mode().Perm())
	}
	text, err := os.ReadFile(f.path)
	if err != nil {
		return saved, err
	}
	heading, body, _ := bytes.Cut(text, []byte("\n"))
	if string(heading) != fmt.Sprintf(fileHeading, sha256.Sum256(body)) || json.Unmarshal(body, &saved) != nil {
		return saved, errors.New("it is damaged, or not a view file")
	}
	isOurs := func(address string) bool { return slices.Contains(f.set.client.router.Addresses, address) }
	switch age := time.Since(saved.Confirmed); {
	case !slices.ContainsFunc(saved.Addresses, isOurs):
		return saved, fmt.Errorf("it is from another cluster, at %q", saved.Addresses)
	case age < 0:
		return saved, errors.New("it is from the future, so its age is unknown")
	case age > f.maxAge:
		return saved, fmt.Errorf("it is too old, at %v", age.Round(time.Second))
	}
	byRange := map[Range]savedView{}
	for _, view := range saved.Views {
		byRange[Range{string(view.Key), string(view.End)}] = view
	}
	saved.Views = nil
	for _, view := range f.set.views {
		found, ok := byRange[view.keys]
		if !ok {
			return saved, fmt.Errorf("it lacks %v", view.keys)
		}
		saved.Views = append(saved.Views, found)
	}
	return saved, nil
}

// keepSaving returns after a last save, once the views have ended.
func (f *viewFile) keepSaving() {
	<-f.set.listed.Done()
	for f.save(); f.set.ctx.Err() == nil; f.save() {
		clock.Sleep(f.set.ctx, min(saveEvery, f.maxAge/savesPerMaxAge))
	}
}

func (f *viewFile) save() {
	saved, changes, isLive := f.capture()
	isRecent := saved.Confirmed.Sub(f.confirmed) < f.maxAge/savesPerMaxAge && f.set.ctx.Err() == nil
	if !isLive || changes == f.changes && isRecent {
		return
	}
	body, err := json.Marshal(saved)
	if err == nil {
		err = replaceFile(f.path, fmt.Appendf(nil, fileHeading+"\n%s", sha256.Sum256(body), body))
	}
	if err != nil {
		f.set.client.log.Warn("cannot save the view file", "path", f.path, "cause", err)
		return
	}
	f.changes, f.confirmed = changes, saved.Confirmed
}

func (f *viewFile) capture() (saved savedViews, changes uint64, isLive bool) {
	set := f.set
	set.mu.Lock()
	defer set.mu.Unlock()
	saved = savedViews{Addresses: set.client.router.Addresses, Cluster: set.cluster, Confirmed: time.Now().Add(-set.confirmed.Elapsed())}
	for _, view := range set.views {
		saved.Views = append(saved.Views, savedView{[]byte(view.keys.Key), []byte(view.keys.End), view.revision, view.unsorted()})
		changes += view.changes
	}
	return saved, changes, set.listing != nil
}

// replaceFile leaves the old file or the new one, private to its owner, whenever the power fails.
func replaceFile(path string, text []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(text)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

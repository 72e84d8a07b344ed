package faults

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewater/tests/internal/cluster"
)

// btrfsSite is a sole voter whose data folder is in a subvolume, on an image file of the test's own.
type btrfsSite struct {
	*site
	node                  *cluster.Node
	image, top, subvolume string
}

func openBtrfsSite(t *testing.T) *btrfsSite {
	if slices.Contains(strings.Fields(os.Getenv("CI_SKIP")), "btrfs") {
		t.Skip("CI_SKIP leaves out: btrfs")
	}
	t.Log("It needs root, btrfs-progs, and a kernel with Btrfs and loop devices. CI_SKIP=btrfs leaves it out.")
	s := &btrfsSite{site: layOutSite(t, 1)}
	s.keepMountsToItself()
	s.node, s.image, s.top = s.nodes[0], filepath.Join(s.dir, "image"), filepath.Join(s.dir, "top")
	s.subvolume = filepath.Join(s.top, "live")
	s.node.DataDir = filepath.Join(s.subvolume, "data")
	s.node.SetFlag("--data-dir", s.node.DataDir)
	s.run("truncate", "--size=512M", s.image)
	s.run("mkfs.btrfs", "--checksum=sha256", "--nodesize=4096", s.image)
	s.must(os.Mkdir(s.top, 0o700))
	s.mount()
	t.Cleanup(func() {
		s.node.Kill()
		_ = unix.Unmount(s.top, unix.MNT_DETACH)
	})
	s.run("btrfs", "subvolume", "create", s.subvolume)
	s.start(s.node)
	s.write(s.node, "early", 10)
	s.serve(s.node)
	return s
}

// keepMountsToItself gives this goroutine, and the processes that it starts, mounts of their own. Otherwise
// another test's new namespace would inherit the image, and keep it mounted. The thread ends with the test.
func (s *btrfsSite) keepMountsToItself() {
	runtime.LockOSThread()
	s.must(unix.Unshare(unix.CLONE_NEWNS))
	s.must(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
}

func (s *btrfsSite) mount() { s.run("mount", "-o", "loop", s.image, s.top) }

// powerOff kills the node, and leaves the image unmounted.
func (s *btrfsSite) powerOff() {
	s.node.Kill()
	s.must(s.node.DeleteRestartNote())
	s.run("umount", s.top)
}

func (s *btrfsSite) birthTime(name string) unix.StatxTimestamp {
	var status unix.Statx_t
	s.must(unix.Statx(unix.AT_FDCWD, filepath.Join(s.node.DataDir, name), 0, unix.STATX_BTIME, &status))
	return status.Btime
}

// garble adds a second to a time in every block of the image that has a checksum.
func (s *btrfsSite) garble(time unix.StatxTimestamp) {
	encode := func(seconds int64) []byte {
		return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(seconds)), time.Nsec)
	}
	encoded := encode(time.Sec)
	file, err := os.OpenFile(s.image, os.O_RDWR, 0)
	s.must(err)
	defer file.Close()
	block := make([]byte, 4096)
	sum, body := block[:sha256.Size], block[sha256.Size:]
	for at := int64(0); at < 512<<20; at += int64(len(block)) {
		_, err = file.ReadAt(block, at)
		s.must(err)
		if bytes.Contains(body, encoded) && sha256.Sum256(body) == [sha256.Size]byte(sum) {
			garbled := bytes.ReplaceAll(body, encoded, encode(time.Sec+1))
			newSum := sha256.Sum256(garbled)
			_, err = file.WriteAt(append(newSum[:], garbled...), at)
			s.must(err)
		}
	}
}

// Before Linux 6.16.2, a file that only Btrfs's fsync log holds gets any birth time after a power cut.
func TestGarbledBirthTimesOnBtrfsMakeNoCopy(t *testing.T) {
	s := openBtrfsSite(t)
	s.must(s.node.Stop(s.ctx))
	born := s.birthTime("log-reach")
	s.powerOff()
	s.garble(born)
	s.mount()
	require.NotEqual(t, born, s.birthTime("log-reach"))
	s.start(s.node)
	s.serve(s.node)
}

func TestSoleVoterWaitsOnASnapshotOfItsSubvolume(t *testing.T) {
	s := openBtrfsSite(t)
	snapshot := filepath.Join(s.top, "snapshot")
	s.must(s.node.Stop(s.ctx))
	s.run("btrfs", "subvolume", "snapshot", s.subvolume, snapshot)
	s.start(s.node)
	s.write(s.node, "late", 10)
	s.powerOff()
	s.mount()
	s.start(s.node)
	s.serve(s.node)

	s.powerOff()
	s.mount()
	s.must(os.Rename(s.subvolume, filepath.Join(s.top, "original")))
	s.must(os.Rename(snapshot, s.subvolume))
	s.start(s.node)
	s.awaitLog(s.node, "--accept-loss")
	require.Empty(t, s.tempt(s.node))
}

// Package disk gives a server a disk that stalls, fills up, fails and loses power, with no
// privileges, by preloading a small C library (shim/shim.c).
//
// Killing a process does not test fsync, because the kernel still holds what it wrote. CutPower
// undoes, sector by sector, the writes that no fsync covered. It leaves renames, deletions and
// truncations in place, and sees nothing of a server that bypasses the C library, as Go does.
package disk

import (
	"bufio"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

//go:embed shim/shim.c
var shimSource string

const sectorBytes = 512

// Mode is the state of a disk.
type Mode int64

// The modes.
const (
	Healthy Mode = iota
	// Stalled holds every fsync until the mode changes.
	Stalled
	// SyncFails fails one fsync of each file. Later ones report success and make nothing durable.
	SyncFails
	// Full refuses writes that would make a file longer.
	Full
	// DataStalled is like Stalled, but spares the log, as if that had a disk of its own.
	DataStalled
)

// State is what the library obeys. The zero value is a healthy machine.
type State struct {
	Mode               Mode
	SyncDelayMicros    int64
	ClockOffsetSeconds int64
	ReadDelayMicros    int64
}

// Slow returns the state in which each fsync takes the given time.
func Slow(delay time.Duration) State { return State{SyncDelayMicros: delay.Microseconds()} }

// Disk controls the disk under one data folder.
type Disk struct {
	library, dataDir string
}

// Build compiles the library into dir and returns its path.
func Build(dir string) (string, error) {
	library := filepath.Join(dir, "faulty-disk.so")
	cc := exec.Command("cc", "-O2", "-Wall", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl")
	cc.Stdin = strings.NewReader(shimSource)
	if output, err := cc.CombinedOutput(); err != nil {
		return "", fmt.Errorf("compile the faulty disk: %w\n%s", err, output)
	}
	return library, nil
}

// New returns a healthy disk. Its own two files lie beside the data folder.
func New(library, dataDir string) (*Disk, error) {
	d := &Disk{library, dataDir}
	return d, d.Set(State{})
}

func (d *Disk) controlPath() string { return d.dataDir + ".disk-control" }
func (d *Disk) journalPath() string { return d.dataDir + ".disk-journal" }

// Env returns the variables that put a process on this disk.
func (d *Disk) Env() []string {
	return []string{"LD_PRELOAD=" + d.library, "FAULTY_DISK_CONTROL=" + d.controlPath(), "FAULTY_DISK_JOURNAL=" + d.journalPath()}
}

// Set changes the state at once, also for a running process.
func (d *Disk) Set(state State) error {
	file, err := os.OpenFile(d.controlPath(), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, state), file.Close())
}

// Settle declares all that the folder holds durable. The process must be dead.
func (d *Disk) Settle() error { return os.RemoveAll(d.journalPath()) }

type entry struct {
	Synced, Inode, Offset, Length, OldSize, Saved int64
}

// write is one that no fsync has covered.
type write struct {
	entry
	position int64
	old      []byte
}

// unsynced reads the journal and returns each inode's endangered writes, oldest first.
func (d *Disk) unsynced() (map[uint64][]write, error) {
	file, err := os.Open(d.journalPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	journal := bufio.NewReader(file)
	writes := map[uint64][]write{}
	for position := int64(0); ; {
		next := write{position: position}
		if err = binary.Read(journal, binary.NativeEndian, &next.entry); err == nil {
			next.old = make([]byte, next.Saved)
			_, err = io.ReadFull(journal, next.old)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return writes, nil // A note that the kill cut short was for a write that never began.
		}
		if err != nil {
			return nil, err
		}
		position += int64(binary.Size(next.entry)) + next.Saved
		if inode := uint64(next.Inode); next.Synced != 0 {
			writes[inode] = slices.DeleteFunc(writes[inode], func(w write) bool { return w.position < next.Offset })
		} else {
			writes[inode] = append(writes[inode], next)
		}
	}
}

// CutPower leaves the folder as a power cut might have, and returns how many writes were at
// risk. If torn, a random part of them survives; otherwise none does. The process must be dead.
func (d *Disk) CutPower(random *rand.Rand, torn bool) (int, error) {
	writes, err := d.unsynced()
	if err != nil {
		return 0, err
	}
	files, err := d.files()
	atRisk := 0
	for _, file := range files {
		if pending := writes[file.inode]; len(pending) > 0 {
			atRisk += len(pending)
			err = errors.Join(err, undo(file, pending, random, torn))
		}
	}
	return atRisk, errors.Join(err, d.Settle())
}

func undo(file dataFile, writes []write, random *rand.Rand, torn bool) error {
	content, err := os.ReadFile(file.path)
	if err != nil {
		return err
	}
	survives := map[int64]bool{}
	size := int64(len(content))
	for _, w := range slices.Backward(writes) {
		old := append(w.old, make([]byte, w.Length-w.Saved)...)
		for at := w.Offset; at < min(w.Offset+w.Length, int64(len(content))); at++ {
			sector := at / sectorBytes
			if _, drawn := survives[sector]; !drawn {
				survives[sector] = torn && random.IntN(2) == 0
			}
			if !survives[sector] {
				content[at] = old[at-w.Offset]
			}
		}
		size = min(size, w.OldSize)
	}
	if torn {
		size += random.Int64N(int64(len(content)) - size + 1)
	}
	return os.WriteFile(file.path, content[:size], 0o644)
}

type dataFile struct {
	path  string
	inode uint64
	size  int64
}

// files lists the store's regular files that hold anything. A node never reads its audit stream.
func (d *Disk) files() ([]dataFile, error) {
	var files []dataFile
	err := filepath.Walk(d.dataDir, func(path string, info fs.FileInfo, err error) error {
		if path == filepath.Join(d.dataDir, "audit") {
			return filepath.SkipDir
		}
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, dataFile{path, info.Sys().(*syscall.Stat_t).Ino, info.Size()})
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return files, err
}

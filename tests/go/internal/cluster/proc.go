package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// ResidentBytes returns the memory that the node's process holds.
func (n *Node) ResidentBytes() (int64, error) {
	statm, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", n.PID()))
	if err != nil {
		return 0, err
	}
	pages, err := strconv.ParseInt(strings.Fields(string(statm))[1], 10, 64)
	return pages * int64(os.Getpagesize()), err
}

// CPUTime returns the processor time that the node's process has used.
func (n *Node) CPUTime() (time.Duration, error) {
	const tick = 10 * time.Millisecond
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID()))
	if err != nil {
		return 0, err
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	user, userErr := strconv.Atoi(fields[11])
	system, systemErr := strconv.Atoi(fields[12])
	return time.Duration(user+system) * tick, errors.Join(userErr, systemErr)
}

// OpenFiles returns the number of descriptors that the node's process holds.
func (n *Node) OpenFiles() (int, error) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID()))
	return len(entries), err
}

// DiskBytes returns the space that the data folder takes.
func (n *Node) DiskBytes() (int64, error) {
	const blockBytes = 512
	var total int64
	err := filepath.Walk(n.DataDir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * blockBytes
		}
		if errors.Is(err, fs.ErrNotExist) { // The node deleted it during the walk.
			return nil
		}
		return err
	})
	return total, err
}

// waitFrozen waits until SIGSTOP has reached every thread. One that is inside a system call
// finishes the call first, and could otherwise write during a copy.
func waitFrozen(pid int) error {
	stats, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	if err != nil {
		return err
	}
	deadline := time.Now().Add(startTimeout)
	for _, path := range stats {
		for {
			stat, err := os.ReadFile(path)
			if err != nil || bytes.Contains(stat, []byte(") T ")) || bytes.Contains(stat, []byte(") Z ")) {
				break
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("process %d does not freeze", pid)
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// children returns the ids of the processes that the main thread of pid has started.
func children(pid int) []string {
	list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, pid)) // One that is gone has none.
	return strings.Fields(string(list))
}

// waitExited waits until a process is gone or is a zombie, which holds no descriptors. It gives up
// after a while, since the child of a wrapper script may live on.
func waitExited(pid string) {
	const timeout = 5 * time.Second
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if stat, err := os.ReadFile("/proc/" + pid + "/stat"); err != nil || bytes.Contains(stat, []byte(") Z ")) {
			return
		}
	}
}

// socketsOf returns the inodes of the sockets that the process has open.
func socketsOf(pid int) (inodes []uint32) {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, _ := os.ReadDir(dir) // A process that is gone holds nothing.
	buffer := make([]byte, len("socket:[4294967295]"))
	for _, entry := range entries {
		if number, isSocket := bytes.CutPrefix(readLink(dir+entry.Name(), buffer), []byte("socket:[")); isSocket {
			if inode, err := strconv.ParseUint(strings.TrimSuffix(string(number), "]"), 10, 32); err == nil {
				inodes = append(inodes, uint32(inode))
			}
		}
	}
	return inodes
}

// readLink returns what fits in the buffer of the symbolic link at the absolute path. Unlike
// os.Readlink it keeps its turn on the processor. A proxy reads thousands of links at a time,
// and behind a busy load's goroutines that outlasted the nodes' handshakes.
func readLink(path string, buffer []byte) []byte {
	name := append([]byte(path), 0)
	size, _, errno := syscall.RawSyscall6(syscall.SYS_READLINKAT, 0,
		uintptr(unsafe.Pointer(&name[0])), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:size]
}

// diagRequest is a netlink header followed by struct inet_diag_req_v2; see sock_diag(7).
type diagRequest struct {
	Header                       syscall.NlMsghdr
	Family, Protocol, Extensions uint8
	_                            uint8
	States                       uint32
	SourcePort, TargetPort       [2]byte
	Source, Target               [16]byte
	Interface                    uint32
	Cookie                       uint64
}

// socketInode returns the inode of the local TCP socket that connects source to target. It asks
// the kernel for that one socket, since /proc/net/tcp takes seconds to read on a busy machine.
func socketInode(source, target *net.TCPAddr) (uint32, error) {
	const (
		sockDiagByFamily = 20
		inodeOffset      = 68 // of idiag_inode in struct inet_diag_msg
	)
	request := diagRequest{
		Family: syscall.AF_INET, Protocol: syscall.IPPROTO_TCP,
		States: ^uint32(0), Cookie: ^uint64(0),
	}
	request.Header = syscall.NlMsghdr{
		Len: uint32(binary.Size(request)), Type: sockDiagByFamily, Flags: syscall.NLM_F_REQUEST,
	}
	binary.BigEndian.PutUint16(request.SourcePort[:], uint16(source.Port))
	binary.BigEndian.PutUint16(request.TargetPort[:], uint16(target.Port))
	copy(request.Source[:], source.IP.To4())
	copy(request.Target[:], target.IP.To4())

	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0, err
	}
	socket := os.NewFile(uintptr(fd), "sock_diag")
	defer socket.Close()
	if err := binary.Write(socket, binary.NativeEndian, request); err != nil {
		return 0, err
	}
	reply := make([]byte, os.Getpagesize())
	size, err := socket.Read(reply)
	if err != nil {
		return 0, err
	}
	messages, err := syscall.ParseNetlinkMessage(reply[:size])
	if err != nil {
		return 0, err
	}
	if messages[0].Header.Type != sockDiagByFamily {
		return 0, fmt.Errorf("no socket from %s to %s", source, target)
	}
	return binary.NativeEndian.Uint32(messages[0].Data[inodeOffset:]), nil
}

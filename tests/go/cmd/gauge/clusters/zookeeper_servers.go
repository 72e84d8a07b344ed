package clusters

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"tidewater/tests/internal/cluster"
)

// The ports lie below the ephemeral range, so no outgoing connection can take one.
const (
	zooKeeperClientPort   = 12181
	zooKeeperQuorumPort   = 12182
	zooKeeperElectionPort = 12183
)

// zooKeeperSettings has the timing of ZooKeeper's sample file, keeps fsync on, and lifts the limits
// that a fleet on one machine would meet.
const zooKeeperSettings = `tickTime=2000
initLimit=10
syncLimit=5
forceSync=yes
maxClientCnxns=0
clientPortListenBacklog=65535
admin.enableServer=false
`

type zooKeeper struct {
	subnet  string
	servers []*exec.Cmd
}

// StartZooKeeper starts five servers from a Java class path, and waits until each answers.
func StartZooKeeper(classPath string, at Placement) (Store, error) {
	z := &zooKeeper{subnet: fmt.Sprintf("127.%d.%d", 128+rand.IntN(127), rand.IntN(256))}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for node := range voters {
		if err := z.start(node, classPath, at); err != nil {
			z.Close()
			return nil, err
		}
	}
	for node := range voters {
		if err := retry(ctx, func() error { return z.probe(ctx, node) }); err != nil {
			z.Close()
			log, _ := os.ReadFile(filepath.Join(at.Dir, fmt.Sprint(node), "log"))
			return nil, fmt.Errorf("server %d does not answer: %w\n%s", node, err, log[max(0, len(log)-2000):])
		}
	}
	return z, nil
}

func (z *zooKeeper) host(node int) string { return fmt.Sprintf("%s.%d", z.subnet, node+1) }

func (z *zooKeeper) start(node int, classPath string, at Placement) error {
	dir := filepath.Join(at.Dir, fmt.Sprint(node))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	settings := fmt.Sprintf("%sdataDir=%s\nclientPortAddress=%s\nclientPort=%d\n", zooKeeperSettings, dir, z.host(node), zooKeeperClientPort)
	for peer := range voters {
		settings += fmt.Sprintf("server.%d=%s:%d:%d\n", peer+1, z.host(peer), zooKeeperQuorumPort, zooKeeperElectionPort)
	}
	write := func(name, text string) error { return os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644) }
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	// Without a file of its own, Logback would log every request.
	const logging = `<configuration>
<appender name="out" class="ch.qos.logback.core.ConsoleAppender"><encoder><pattern>%d %p %m%n</pattern></encoder></appender>
<root level="WARN"><appender-ref ref="out"/></root>
</configuration>`
	if err := errors.Join(write("zoo.cfg", settings), write("myid", fmt.Sprint(node+1)), write("logback.xml", logging)); err != nil {
		return err
	}
	words := []string{
		"java", "-Xms1g", "-Xmx2g", "-Dlogback.configurationFile=" + filepath.Join(dir, "logback.xml"), "-cp", classPath,
		"org.apache.zookeeper.server.quorum.QuorumPeerMain", filepath.Join(dir, "zoo.cfg"),
	}
	if at.Cores > 0 {
		words = cluster.Pinned(at.FirstCore+node*at.Cores, at.Cores, words...)
	}
	server := exec.Command(words[0], words[1:]...)
	server.Stdout, server.Stderr = log, log
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := server.Start(); err != nil {
		return err
	}
	z.servers = append(z.servers, server)
	return nil
}

func (z *zooKeeper) probe(ctx context.Context, node int) error {
	client, err := z.Dial(node)
	if err == nil {
		defer client.Close()
		_, err = client.Get(ctx, "/")
	}
	return err
}

func (z *zooKeeper) PIDs() (pids []int) {
	for _, server := range z.servers {
		pids = append(pids, server.Process.Pid)
	}
	return pids
}

func (z *zooKeeper) Close() {
	for _, server := range z.servers {
		// Both errors only say that the server has ended.
		_ = server.Process.Kill()
		_ = server.Wait()
	}
}

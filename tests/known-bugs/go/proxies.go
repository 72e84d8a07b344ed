package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tidewater"
)

// nginx starts a gRPC proxy with the shipped file's settings, but no TLS, and returns its address.
func nginx(nodes ...string) string {
	at := address()
	file := filepath.Join(dir, at+".conf")
	must(0, os.WriteFile(file, fmt.Appendf(nil, `daemon off; master_process off; pid %[1]s.pid; error_log stderr;
events { worker_connections 4096; }
http {
  access_log off;
  client_body_temp_path %[1]s.t; proxy_temp_path %[1]s.t; fastcgi_temp_path %[1]s.t; uwsgi_temp_path %[1]s.t; scgi_temp_path %[1]s.t;
  upstream tidewater { server %[2]s max_fails=0; }
  server {
    listen %[3]s http2; http2_max_concurrent_streams 32768; keepalive_requests 1000000; client_max_body_size 0; client_body_timeout 24h;
    location / { grpc_pass grpc://tidewater; grpc_read_timeout 24h; grpc_send_timeout 24h; grpc_connect_timeout 2s; }
  }
}`, file, strings.Join(nodes, " max_fails=0; server "), at), 0o600))
	spawn("nginx.log", "nginx", "-e", "stderr", "-c", file)
	if !until(5*time.Second, func() bool {
		socket, err := net.Dial("tcp", at)
		return err == nil && socket.Close() == nil
	}) {
		panic("nginx did not start")
	}
	return at
}

// The client's site has two of five voters, behind two nginx proxies. The other three are its remote
// endpoints. Both local voters die. The control is given only one of the two proxies.
func init() {
	cases["local-proxies-trap-client"] = func() {
		c := NewCluster(5)
		local := []string{nginx(c.Clients[:2]...), nginx(c.Clients[:2]...)}
		if control {
			local = local[:1]
		}
		client := must(tidewater.New(tidewater.Config{Endpoints: local, RemoteEndpoints: c.Clients[2:], FixedEndpoints: true, Logger: logger()}))
		key := tidewater.ServiceKey("payments", "go")
		instance := must(client.Join(within(20*time.Second), tidewater.Plan{TTL: 8 * time.Second, Keys: map[string]string{key: "10.0.0.1:80"}}))
		spawn("register.log", os.Getenv("TIDEWATER_BIN"), "register", "payments", "10.0.0.2:80", "--id=rust", "--ttl=8s",
			"--endpoints", strings.Join(local, ","), "--remote-endpoints", strings.Join(c.Clients[2:], ","))
		time.Sleep(time.Second)
		c.Stop(0, syscall.SIGKILL)
		c.Stop(1, syscall.SIGKILL)
		time.Sleep(25 * time.Second)
		_, err := client.Get(within(15*time.Second), key)
		isListed := func(id string) bool {
			return must(connect(c.Clients[2:]...).Get(within(5*time.Second), tidewater.ServiceKey("payments", id))).Count == 1
		}
		verdict(err != nil || !isListed("go"), "after 25 s the Go instance is listed: %v (it says %q), `tidewater register` is listed: %v; a read gives: %.70v",
			isListed("go"), instance.Registration(), isListed("rust"), fmt.Sprint(err))
	}
}

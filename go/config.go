package tidewater

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/conn"
)

const (
	defaultStaleAfter = 10 * time.Second
	leastStaleAfter   = 100 * time.Millisecond
)

// Config says how to reach a cluster. Only Endpoints is required.
type Config struct {
	// Endpoints are members or replicas, as host:port or as URLs. The client picks one at random.
	Endpoints []string
	// RemoteEndpoints are nodes in other sites. The client uses them only while the Endpoints fail.
	RemoteEndpoints []string
	// FixedEndpoints keeps the client from falling back on other nodes that the cluster names.
	FixedEndpoints bool

	// CAFile, CertFile and KeyFile are PEM files. They are read again for each new connection, so
	// renew them in place. While they are unusable, the last good ones stand.
	CAFile, CertFile, KeyFile string
	// TLS holds any other settings. It, any of the files, or an https endpoint turns TLS on.
	TLS *tls.Config

	// Username turns logins on. It needs Password or PasswordFile, which is read again at each login.
	Username, Password, PasswordFile string

	// StaleAfter is the age at which a [View] is stale. The default is 10 s. A client confirms all
	// its views together, two or three times in that span, with one small read.
	StaleAfter time.Duration
	// Logger is [slog.Default] unless set. Trouble is a warning, and recovery is information.
	Logger *slog.Logger
}

func (c Config) options() (options conn.Options, err error) {
	options = conn.Options{Fixed: c.FixedEndpoints, Log: cmp.Or(c.Logger, slog.Default()).With("component", "tidewater")}
	schemes := map[string]bool{"https": c.TLS != nil || c.CAFile+c.CertFile+c.KeyFile != ""}
	for i, endpoint := range slices.Concat(c.Endpoints, c.RemoteEndpoints) {
		address, scheme, err := conn.ParseEndpoint(endpoint)
		if err != nil {
			return options, err
		}
		if schemes[scheme] = true; !slices.Contains(options.Addresses, address) {
			options.Addresses = append(options.Addresses, address)
			if i >= len(c.Endpoints) {
				options.Remote = append(options.Remote, address)
			}
		}
	}
	switch {
	case len(c.Endpoints) == 0:
		return options, errors.New("there are no endpoints")
	case schemes["https"] && schemes["http"]:
		return options, errors.New("an http endpoint would bypass TLS")
	case (c.CertFile == "") != (c.KeyFile == ""):
		return options, errors.New("CertFile and KeyFile go together")
	case (c.Username == "") != (c.Password+c.PasswordFile == "") || c.Password != "" && c.PasswordFile != "":
		return options, errors.New("a Username goes with one of Password and PasswordFile")
	case c.StaleAfter != 0 && c.StaleAfter < leastStaleAfter:
		return options, fmt.Errorf("StaleAfter is %v, and the least is %v", c.StaleAfter, leastStaleAfter)
	}
	if schemes["https"] {
		if options.TLS, err = reloading(options.Log, c.readTLS); err != nil {
			return options, err
		}
	}
	if c.Username != "" {
		password, err := reloading(options.Log, c.readPassword)
		if err != nil {
			return options, err
		}
		options.Credentials = func() (string, string) { return c.Username, password() }
	}
	return options, nil
}

// reloading reads now, so that a mistake shows at the start, and again at each use.
func reloading[T any](log *slog.Logger, read func() (T, error)) (func() T, error) {
	var mu sync.Mutex
	last, err := read()
	return func() T {
		mu.Lock()
		defer mu.Unlock()
		if fresh, err := read(); err != nil {
			log.Warn("keeping the last good credentials", "cause", err)
		} else {
			last = fresh
		}
		return last
	}, err
}

func (c Config) readTLS() (*tls.Config, error) {
	config := cmp.Or(c.TLS, &tls.Config{}).Clone()
	if c.CAFile != "" {
		text, err := readText(c.CAFile)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM([]byte(text)) {
			return nil, fmt.Errorf("%s holds no PEM certificate", c.CAFile)
		}
	}
	if c.CertFile != "" {
		cert, certErr := readText(c.CertFile)
		key, keyErr := readText(c.KeyFile)
		pair, err := tls.X509KeyPair([]byte(cert), []byte(key))
		if err = cmp.Or(certErr, keyErr, err); err != nil {
			return nil, fmt.Errorf("%s and %s: %w", c.CertFile, c.KeyFile, err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

func (c Config) readPassword() (string, error) {
	if c.PasswordFile == "" {
		return c.Password, nil
	}
	password, err := readText(c.PasswordFile)
	if err == nil && password == "" {
		err = fmt.Errorf("%s is empty", c.PasswordFile)
	}
	return password, err
}

// readText drops the line ending and the byte order mark that editors add.
func readText(path string) (string, error) {
	text, err := os.ReadFile(path)
	return strings.TrimRight(strings.TrimPrefix(string(text), "\ufeff"), "\r\n"), err
}

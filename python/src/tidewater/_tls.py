"""Certificates that may be renewed in place."""

import os
import ssl

from ._waiting import log

File = str | os.PathLike[str]


class Tls:
    """Names PEM files. Those that are renewed in place are used for the next connection.

    Without `ca`, the system's authorities are trusted. Without `key`, it is read from `cert`.
    """

    def __init__(
        self, ca: File | None = None, cert: File | None = None, key: File | None = None
    ) -> None:
        if key is not None and cert is None:
            raise ValueError("a key needs its certificate")
        self._ca, self._cert, self._key = ca, cert, key
        self._files = [os.fspath(file) for file in (ca, cert, key) if file is not None]
        try:
            self._versions, self._loaded = self._read_versions(), self._load()
        except OSError as error:
            raise ValueError(f"cannot load the TLS files {self._files}: {error}") from error

    def context(self, was_served: bool = False) -> ssl.SSLContext:
        """Returns the settings from the last set of files that could be loaded.

        A client that was served before says so in its first packet, and passes a node's line.
        """
        try:
            if (versions := self._read_versions()) != self._versions:
                self._versions, self._loaded = versions, self._load()
        except OSError as error:
            log.warning("cannot load %s, so the earlier files stay in use: %s", self._files, error)
        return self._loaded[was_served]

    def _read_versions(self) -> list[tuple[int, int, int]]:
        return [(stat.st_ino, stat.st_size, stat.st_ctime_ns) for stat in map(os.stat, self._files)]

    def _load(self) -> tuple[ssl.SSLContext, ssl.SSLContext]:
        returning = self._load_one()
        returning.set_alpn_protocols(["http/1.1", "tidewater-session"])
        return self._load_one(), returning

    def _load_one(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if self._ca is None:
            context.load_default_certs()
        else:
            context.load_verify_locations(self._ca)
        if self._cert is not None:
            # With no password at all, OpenSSL would ask the terminal for that of an encrypted key.
            context.load_cert_chain(self._cert, self._key, password="")
        return context

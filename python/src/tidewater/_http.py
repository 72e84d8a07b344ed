"""One HTTP/1.1 connection."""

import asyncio
import os
import ssl
from collections.abc import Callable
from typing import Self

import h11

# What a connection raises when it breaks, or when its peer does not speak HTTP.
BROKEN = (OSError, h11.ProtocolError)
# Seconds that a machine gets to accept a connection, however long its answer may take.
DIAL_TIMEOUT = 3


class _Writer(asyncio.StreamWriter):
    def __del__(self) -> None:
        """Leaves the closing to `Connection.close`, which knows whether this process may do it."""


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._http = h11.Connection(h11.CLIENT)
        self._unread = bytearray()
        self._process = os.getpid()
        # Its owner has made sure which cluster it leads to.
        self.is_vetted = False

    @classmethod
    async def open(cls, address: str, port: int, name: str, tls: ssl.SSLContext | None) -> Self:
        """Connects to one address of `name`. The certificate must have the name."""
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        async with asyncio.timeout(DIAL_TIMEOUT):
            transport, protocol = await loop.create_connection(
                lambda: asyncio.StreamReaderProtocol(reader), address, port
            )
        writer = _Writer(transport, protocol, reader, loop)
        if tls:
            await writer.start_tls(tls, server_hostname=name)
        return cls(reader, writer)

    async def post(
        self, path: str, headers: dict[str, str], body: bytes
    ) -> tuple[int, dict[str, str]]:
        """Returns the status and headers of the reply. Its body is read next."""
        if self._http.our_state is h11.DONE:
            self._http.start_next_cycle()
        fields = [*headers.items(), ("content-length", str(len(body)))]
        head = self._http.send(h11.Request(method="POST", target=path, headers=fields))
        self._writer.write(
            head + self._http.send(h11.Data(body)) + self._http.send(h11.EndOfMessage())
        )
        while not isinstance(reply := await self._next_event(), h11.Response):
            pass
        return reply.status_code, {
            name.decode(): value.decode("latin-1") for name, value in reply.headers
        }

    async def read_body(self, on_data: Callable[[], None]) -> bytes:
        while await self._read_more():
            on_data()
        return self._take(len(self._unread))

    async def read_line(self, on_data: Callable[[], None]) -> bytes:
        """Returns no bytes at the end of the body."""
        searched = 0
        while (end := self._unread.find(b"\n", searched)) < 0:
            searched = len(self._unread)
            if not await self._read_more():
                return self._take(searched)
            on_data()
        return self._take(end + 1)

    def is_reusable(self) -> bool:
        is_open = not (self._reader.at_eof() or self._writer.is_closing())
        return is_open and self._http.our_state is self._http.their_state is h11.DONE

    def close(self) -> None:
        # A forked child shares its parent's epoll set, and would take the socket out of it.
        if os.getpid() == self._process:
            self._writer.transport.abort()

    def _take(self, length: int) -> bytes:
        taken = bytes(self._unread[:length])
        del self._unread[:length]
        return taken

    async def _read_more(self) -> bool:
        if self._http.their_state is not h11.SEND_BODY:
            return False
        if isinstance(event := await self._next_event(), h11.Data):
            self._unread += event.data
        return True

    async def _next_event(self) -> object:
        while (event := self._http.next_event()) is h11.NEED_DATA:
            data = await self._reader.read(1 << 16)
            if not data and self._http.their_state is h11.SEND_RESPONSE:
                raise ConnectionResetError("the connection was closed")
            self._http.receive_data(data)
        return event

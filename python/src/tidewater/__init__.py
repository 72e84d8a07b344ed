"""Sessions, locks, elections, registration and views for the Tidewater store.

Begin with `Client`, whose calls block, or with `tidewater.aio.Client` for asyncio.
"""

from . import aio
from ._blocking import Client, Grant, Session, View, Views
from ._keys import Fence
from ._registrar import Registration
from ._tls import Tls
from ._views import Snapshot
from ._wire import KeyValue
from .errors import (
    Closed,
    Fenced,
    OutcomeUnknown,
    PlainKey,
    Rejected,
    Stopped,
    TidewaterError,
    TimedOut,
)

__all__ = [
    "Client",
    "Closed",
    "Fence",
    "Fenced",
    "Grant",
    "KeyValue",
    "OutcomeUnknown",
    "PlainKey",
    "Registration",
    "Rejected",
    "Session",
    "Snapshot",
    "Stopped",
    "TidewaterError",
    "TimedOut",
    "Tls",
    "View",
    "Views",
    "aio",
]

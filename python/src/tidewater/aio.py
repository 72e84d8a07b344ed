"""The classes for asyncio. Errors and plain values, such as Tls, are those of `tidewater`."""

from ._client import Client
from ._locks import Grant
from ._session import Session
from ._views import View, Views

__all__ = ["Client", "Grant", "Session", "View", "Views"]

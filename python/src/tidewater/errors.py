"""What the package raises, besides ValueError and TypeError for a bad argument."""


class TidewaterError(Exception):
    """The base of the others."""


class Rejected(TidewaterError):
    """The cluster did not apply the request, and would not next time. `code` is gRPC's."""

    def __init__(self, code: int, message: str) -> None:
        super().__init__(code, message)
        self.code, self.message = code, message

    def __str__(self) -> str:
        return self.message


class TimedOut(TidewaterError):
    """The `timeout` ran out. A write was not applied, and a place in a queue is given up."""


class Stopped(TidewaterError):
    """The `stop` event of a blocking call was set."""


class OutcomeUnknown(TidewaterError):
    """A write may be applied, now or later. Read to find out."""


class Fenced(TidewaterError):
    """The lock has ended for good, so the write was not applied."""


class PlainKey(TidewaterError):
    """A key without a lease is ahead in a lock's queue, and blocks it until it is deleted."""


class Closed(TidewaterError):
    """The client or the session was closed."""

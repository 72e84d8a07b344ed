"""What a reply says about its request."""

import json

from ._wire import Json
from .errors import OutcomeUnknown, Rejected, TidewaterError

# gRPC's codes after which a request may have been applied, unless its text is one of REFUSALS.
UNCERTAIN_CODES = (1, 2, 4, 10, 13, 14, 15)
REFUSALS = (
    "there is no connection available",
    "tidewater: this cluster is superseded by a restored one that the client has used",
    "this node is starting",
    "etcdserver: no leader",
    "etcdserver: too many requests",
    "etcdserver: rpc not supported for learner",
)
EXPIRED_LOGINS = (
    "etcdserver: invalid auth token",
    "etcdserver: revision of auth store is old",
    "etcdserver: user name is empty",
)
LONGEST_HINT = 60
# Seconds of refusals, with their hint, after which another node is tried. The first outlasts an
# election, in which all nodes are alike.
WAIT_FOR_LEADER, WAIT_FOR_ROOM = 2, 1


class Failure(TidewaterError):
    """An attempt failed, but another may succeed."""

    def __init__(
        self,
        text: str,
        *,
        is_refusal: bool = False,
        hint: int = 0,
        is_everywhere: bool = False,
        is_advice_after: float | None = None,
    ) -> None:
        super().__init__(text)
        # A refused request is known not to have been applied.
        self.is_refusal = is_refusal
        # Seconds for which the node wants to be left alone, rounded up.
        self.hint = hint
        # Every node would say the same, as of a tenant's rate or an expired login.
        self.is_everywhere = is_everywhere
        # Seconds of such failures that are a reason to try another node. If None, this one is of
        # no more use, and is left whatever the budget says.
        self.is_advice_after = is_advice_after


def parse_reply(status: int, headers: dict[str, str], body: bytes) -> Json:
    """Returns the message in a reply or in a line of a stream, or raises its error."""
    try:
        message = json.loads(body)
        if status == 200 and "error" not in message:
            result: Json = message.get("result", message)
            if isinstance(result["header"], dict):
                return result
        error = message["error"] if isinstance(message.get("error"), dict) else message
        # In a stream, etcd 3.5 has the second name for the code.
        code, text = int(error.get("code") or error["grpc_code"]), str(error["message"])
    except (ValueError, LookupError, TypeError, AttributeError, OverflowError, RecursionError):
        raise Failure(
            f"not the store's reply: HTTP {status}, {body[:100]!r}", is_advice_after=0
        ) from None
    if text in REFUSALS:
        hint = headers.get("retry-after", "")
        is_about_load = hint.isdecimal() and len(hint) < 10 and not text.endswith("no leader")
        seconds = min(int(hint), LONGEST_HINT) if is_about_load else 0
        wait: float | None = WAIT_FOR_ROOM if seconds or text.endswith("many requests") else None
        if text.endswith("no leader"):
            # A node that knows itself to be cut off says so with a hint.
            wait = 0 if hint else WAIT_FOR_LEADER
        is_limited = "tidewater-limited" in headers
        raise Failure(
            text, is_refusal=True, hint=seconds, is_everywhere=is_limited, is_advice_after=wait
        )
    # A code that gRPC does not have is a proxy's.
    if code in UNCERTAIN_CODES or not 0 < code <= 16:
        raise Failure(text, is_advice_after=0)
    if text.startswith("tidewater: the request was applied"):
        raise OutcomeUnknown(text)
    raise Rejected(code, text)

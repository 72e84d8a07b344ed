"""A grant is ended, as if by another thread, in the middle of `is_held`."""

from unittest.mock import Mock

from tidewater.aio import Grant


def end_meanwhile() -> bool:
    grant._end()
    return True


grant = Grant(Mock(), Mock(), Mock(kv=Mock(create_revision=1), is_certain=end_meanwhile))
assert not grant.is_held()

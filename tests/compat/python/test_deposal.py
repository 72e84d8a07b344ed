"""A grant is ended, as if by another thread, in the middle of `is_held`."""

from unittest import TestCase
from unittest.mock import Mock

from tidewater.aio import Grant


class Deposal(TestCase):
    def test_deposal_stays(self) -> None:
        def end_meanwhile() -> bool:
            grant._end()
            return True

        grant = Grant(Mock(), Mock(), Mock(kv=Mock(create_revision=1), is_certain=end_meanwhile))
        self.assertFalse(grant.is_held())

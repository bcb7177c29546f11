"""A fixture for the tests of a site's commands."""

import pytest
from small_site import installed


@pytest.fixture
def site(own_network, tmp_path):
    """A SmallSite, on whose machines nothing runs yet."""
    with installed(tmp_path) as site:
        yield site

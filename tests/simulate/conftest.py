import pytest

from tests.own_cluster import own_cluster

cluster = pytest.fixture(own_cluster, name="cluster")

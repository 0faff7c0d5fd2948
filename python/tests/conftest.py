import contextlib
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

import epochkv
from cluster import start_cluster
from proxy import Proxy


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with epochkv.Client(cluster.endpoints) as client:
        yield client


@pytest.fixture
def other_client(cluster):
    with epochkv.Client(cluster.endpoints) as client:
        yield client


@pytest.fixture
def proxy(cluster):
    with contextlib.closing(Proxy(cluster.endpoints[0])) as proxy:
        yield proxy


@pytest.fixture
def proxied_client(proxy):
    with epochkv.Client(proxy.address, endpoints_only=True) as client:
        yield client


@pytest.fixture
def executor():
    executor = ThreadPoolExecutor(100)
    yield executor
    executor.shutdown(wait=False)


@pytest.fixture
def key():
    """A unique key that is also a {tag}."""
    return f"{{{uuid.uuid4().hex}}}"

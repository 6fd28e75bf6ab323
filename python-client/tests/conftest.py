import uuid
from collections.abc import Callable, Iterator

import pytest
from cluster import Cluster
from stub import Clock, Script, Stub

from idgraph import Client, Tenant

Stubs = Callable[[Script], Stub]
# No test depends on how fast a busy machine is.
PATIENCE = 600


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("nodes") / "cluster")
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.down()


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.urls, cluster.key, retry_for=PATIENCE) as client:
        yield client


def new_tenant(client: Client) -> Tenant:
    name = uuid.uuid4().hex
    client.call("PUT", f"/v1/tenants/{name}", {})
    return client.tenant(name)


@pytest.fixture
def shop(client: Client) -> Tenant:
    return new_tenant(client)


@pytest.fixture
def stubs() -> Iterator[Stubs]:
    started: list[Stub] = []

    def start(script: Script) -> Stub:
        started.append(Stub(script))
        return started[-1]

    yield start
    for stub in started:
        stub.shutdown()
        stub.server_close()


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> Clock:
    clock = Clock()
    for module in ("_backlog", "_caller", "_long_polls", "_router", "_writer"):
        monkeypatch.setattr(f"idgraph.{module}.monotonic", clock.now)
    monkeypatch.setattr("idgraph._caller.sleep", clock.sleep)
    monkeypatch.setattr("idgraph._caller.FIRST_LOOKUP_SECONDS", PATIENCE)
    return clock

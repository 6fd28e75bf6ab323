"""The client of idgraph, a distributed identity graph. Begin with `Client`."""

from ._answers import AuditEntry, AuditPage, Change, ChangePage, HeldPair, Ignored, Match, Profile, Result, Stats
from ._client import Client
from ._errors import IdgraphError, SendError
from ._event import Event
from ._sender import Sender
from ._tenant import Tenant

__all__ = [
    "AuditEntry",
    "AuditPage",
    "Change",
    "ChangePage",
    "Client",
    "Event",
    "HeldPair",
    "IdgraphError",
    "Ignored",
    "Match",
    "Profile",
    "Result",
    "SendError",
    "Sender",
    "Stats",
    "Tenant",
]

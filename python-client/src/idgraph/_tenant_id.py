"""Keeps a repeated call from the next tenant of the same name, in a cluster that does not number its deletions."""

import re
from dataclasses import replace

import msgspec

from ._caller import Call, Caller
from ._errors import IdgraphError
from ._transport import Request, T

# A revocation names its key, a recovery refuses a tenant that is not set aside, and a restore replaces none.
_HARMS_A_SUCCESSOR = re.compile(r"/v1/tenants/([^/]+)(/quota|/keys|/events)?")


class _Described(msgspec.Struct):
    tenant_id: str | None = None


def pinned(caller: Caller, change: Call[T]) -> Call[T]:
    """The same change, for the tenant that has the name now."""
    request = change.request
    path = _HARMS_A_SUCCESSOR.fullmatch(request.path)
    is_deletion = request.method == "DELETE"
    if not path or request.query.get("tenant_id") or (request.body == b"{}" and not is_deletion):
        return change
    if tenant_id := current_id(caller, path[1], insist=path[2] == "/events"):
        return replace(change, request=replace(request, query={**request.query, "tenant_id": tenant_id}))
    return change


def current_id(caller: Caller, name: str, *, insist: bool) -> str | None:
    """None if the read is rejected, or if the cluster numbers its deletions and so needs no ID.

    A stalled tenant can still be managed, so only a caller that needs the tenant anyway should `insist` on waiting.
    """
    if caller.numbers_deletions():
        return None

    def does_without(error: IdgraphError) -> bool:
        return not error.temporary or not (insist or error.code == "unreachable")

    request = Request("GET", f"/v1/tenants/{name}", msgspec.json.Decoder(_Described).decode)
    try:
        return caller.call(
            Call(request, way=lambda routes: routes.replicas(name), handles=does_without)
        ).value.tenant_id
    except IdgraphError as error:
        if does_without(error):
            return None
        raise

"""Keeps a link's result back until its profile has been looked up."""

from msgspec.structs import replace

from ._answers import Result
from ._batch import Part

NOT_LOOKED_UP = Result(
    "retry",
    reason="unavailable",
    message="they are saved, but their profiles were not looked up. If this lasts, the tenant's quota of lookups is"
    " used up, or a node's release is before 0.6.0",
)


def awaiting_profiles(part: Part, results: list[Result]) -> list[Result]:
    """A node saves a link even if its lookup fails, and to pass that on would look like a person with no profile.

    So the events from that link on go again, as after a lost answer.
    """
    firsts, reviewed, waits = part.backlog.first_results, [], False
    for number, ((event, _), answer) in enumerate(zip(part.events, results, strict=True), part.backlog.settled):
        result = answer
        if firsts and answer.saved and (first := firsts.pop(number, None)):
            result = first
            if answer.profile_of:
                result = replace(
                    first, profile_id=answer.profile_id, version=answer.version, profile_of=answer.profile_of
                )
        # Before 0.6.0 a node gave no profile_of, and an ID that may be that of a shared browser's owner.
        waits = waits or (not result.profile_of and result.saved and event.op == "link")
        if waits and result.saved:
            firsts[number] = result
        reviewed.append(NOT_LOOKED_UP if waits else result)
    return reviewed

# `pick` took a shared kiosk for its visitor

`"pick": "strongest"` ranked identifiers as owners of a profile, where a type of one's own equals an email even if the policy
lists it as weak. Among equals a known one wins. So a new customer's email beside a known `kiosk:k1` gave the profile of the
kiosk's first user, in either order. That is the answer which `pick` exists to refuse.

Such a type now ranks with a phone. It costs nothing more, since `pick` already read the policy for aliases in just these cases.
`profiles=true` keeps the owners' order. There the first named wins, known or not, so the caller has a way to choose.

**Test:** `AliasCallsTest.andAWeakTypeOfOnesOwnAfterAnEmail`.

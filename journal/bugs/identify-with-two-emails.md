# An `identify` with her former email in its context confirmed neither

- **How it showed.** A customer's new address stayed held, although she had entered it herself.
- **Cause.** A link is confirmed whole or not at all, so an `identify` with two addresses was left unconfirmed, even if one was only listed as ignored. Two phones beside one email were both confirmed.
- **Fix.** A well-formed email or phone in `traits` outranks the context's, which is listed as `not_read`. Only linked emails count against the confirmation.
- **Rejected.** Confirming both would vouch for a former user's address on a shared browser. Two links for one event would need two results.
- **Cost.** A redelivery must not confirm what 0.5.1 saved unconfirmed. So events dated before the tenant's upgrade, or within 30 days after it, are read as before. A second address among `externalIds` is still linked, and leaves the event unconfirmed.
- **Test.** `IdentifyPhoneTest`.

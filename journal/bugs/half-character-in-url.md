# The Java client asked about `?` in place of half a character

- **Found by** a model testing the Java client.
- **How it showed.** `explain` of an identifier with a lone surrogate answered for the one spelt with a question mark.
- **Cause.** `URLEncoder` replaces what UTF-8 cannot encode.
- **Fix.** Paths and queries carry the surrogate's three bytes, which a node judges as it does any that are not UTF-8. The command line refuses such arguments already.
- **Test.** `IdgraphClientTest.halfACharacterIsNotSentAsAQuestionMark`.

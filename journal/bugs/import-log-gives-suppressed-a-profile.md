# Importing a tenant's log gave a suppressed person a profile

- **Found by** a model testing the rules and erasure.
- **How it showed.** Her visit had been dropped whole. The log shows her login as `#erased:…`, so the import ignored that as invalid, and linked her new phone and cookie.
- **Cause.** A link goes on without an invalid value, and the concealed one no longer says that it was a login.
- **Fix.** `import` refuses a link that has a concealed value.
- **Cost.** If only a cookie was concealed, the rest of that link is refused too. The exit code is then 3.
- **Tests.** `JsonLinesTest.refusesALogsLinkThatNamesSomebodyErased`.

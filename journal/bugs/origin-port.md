# An allowed origin with its default port matched no page

**Found by** a tester (a model) of the clients, by reading. The test below confirmed it.

**How it showed.** A node took `--origins https://app.example.com:443`, and answered that site's pages with HTTP 403.

**Cause.** Browsers leave a scheme's default port out of `Origin`, and the texts were compared as they stood.

**Fix.** Both are compared without that port. The cost was not measured: it is a few string operations for each new connection.

**Test.** `TestOrigins` in `internal/serve/gateway`.

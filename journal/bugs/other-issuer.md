# A key set accepted another issuer's tokens

**How it showed.** A model's review of the docs ran a node with `--jwks-url` and `--jwt-audience` alone. A token with the same key and audience from another issuer signed in, as whichever `sub` that issuer chose. The docs only advised an issuer. Providers with many tenants share keys among them, and tenants choose their own audiences.

**Options.**

| option | why not, or why |
|---|---|
| Warn at the start | The default would still leak. |
| Take the issuer from the key set's URL, or from OpenID discovery | A guess: many URLs are shared by all tenants, or are on another host than the issuer. |
| Pin the first issuer that signs in | The other tenant may come first. |
| Require `--jwt-issuer`, or the value `any` | Chosen. Only the operator knows. |

**The visitor.** Supabase's public token is signed by the project's secret, with `iss: supabase`, `role: anon` and no `aud`, while its users' tokens have the project's URL as issuer. An audience already locked visitors out, and a required issuer would have left no way around that. So one kind of token is exempt: signed by the secret, with an explicit role of `anon` and no `aud` claim at all. Each part is needed. A key set's keys sign for others too. A token that the secret signs for another purpose, such as a link in a mail, has no role and would be `anon` with its own `sub`. One with an `aud` says whom it is for.

**Cost.** A node with a key set and no issuer no longer starts. Its error names every missing flag at once. An issuer that is really called `any` cannot be required.

**Tests.** `auth`'s `TestAKeySetNeedsAnIssuerAndAnAudience` and `TestIssuerAndAudienceBindAllButAVisitor`.

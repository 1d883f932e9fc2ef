# Common providers' tokens did not work as issued

**How it showed.** A tester (a model) imitated the tokens and key servers of Auth0, Firebase, Cognito and Clerk. No provider was contacted.

| fault | fix | rejected |
|---|---|---|
| A second `--jwt-audience` replaced the first. | It is a list. An empty entry counts as none. | |
| Cognito's access tokens have `client_id`, and Clerk's `azp`, in place of `aud`. | Without `aud`, the first of those two that a token has is compared. | Any of the three: an application's token for another service has its `azp` too. |
| Without a `role` claim, signed-in users ran as `anon`. | `--jwt-default-role`, for tokens with a `sub`. | `authenticated` by default: an upgrade would widen access in silence. |
| The algorithm name `Ed25519` was refused. | It is a name of `EdDSA`, in tokens and in keys. | |
| A key server that takes 3.5 s stopped a first start. | That fetch, and the repetition of a failed one, get 15 s. | 15 s for every fetch: tokens wait for those that they cause. |

**What remains.** With so slow a key server, a new key works only once a fetch of 3 s has failed and been repeated. Its tokens are told to come back meanwhile.

**Test.** `internal/serve/auth/providers_test.go`.

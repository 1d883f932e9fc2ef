# `revoke` took a misspelt issuer

**Found by** a tester who tried the product as a new user (a model).

**How it showed.** Beside a bare `--jwt-secret`, `revoke --issuer https://sso.example.com` succeeded without the provider's last slash, and matched no token. Nor could that node's own user 42 be revoked alone.

**Cause.** `CheckIssuer` took every name once one issuer had none.

**Fix.** `revoke` and `inspect` take only the issuers' names, `any`, and `unnamed` for the one without a name. A lone issuer of `--jwt-issuer any` still takes every name, since nothing else tells its tenants apart. There a last slash does not count.

**Cost.** With only a bare secret, `--issuer NAME` is refused: leave it out. Entries that were stored with one still hold.

**Test.** `TestAnOperatorMustNameAnIssuerThatThereIs`.

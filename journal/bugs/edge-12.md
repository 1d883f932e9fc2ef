# edge-12: a withdrawn key went on working, and a published one was refused for good

**How it showed.** One entry of the JWKS that could not be read made every fetch fail, so the old keys stayed trusted. If the provider answered 503, a new key's token got 28000 and the client gave up.

**Cause.** The library that fetched the set voided it for one bad entry, and reported a failed fetch as an unknown key. The wait for a turn and the fetch shared one timeout.

**Fix.** `auth/keyset.go` fetches the set itself, and has the library read each entry. It skips those that fail. A key is unknown only after a fetch that worked, and otherwise the client gets a time to retry. A failed fetch sets `fanlight_reload_failed` and is repeated every 5 s.

**Cost.** Nothing.

**Test.** `auth`'s `TestAnEntryThatCannotBeReadVoidsNoOther` and `TestAKeyIsRefusedForGoodOnlyAfterAFetchThatWorked`.

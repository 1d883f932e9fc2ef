# After a key was withdrawn, its users never asked for new tokens

**Found by** a tester (a model) of the clients.

**How it showed.** 40 s after a restart, 5 of 40 clients were live. The rest got `57P03` again and again, where `28000` would have made them ask.

**Cause.** An unknown key was final only for the token that caused a fetch, which is one in 5 s.

**Fix.** One rule, `postdates`, serves unknown and replaced keys: a fetch after the token was issued decides. For an unknown key, the latest fetch that a token caused must have been for that key.

**Cost.** A token whose `iat` is missing or early can be refused for up to 5 s, if its key was published just after a fetch for it.

**Wrong turns.** At first `iat` alone decided. A tester of the fixes pointed out that providers backdate it, so good tokens of a new key were refused.

**Test.** `TestEachBearerOfAWithdrawnKeyHearsSoAtOnce`.

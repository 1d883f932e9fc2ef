# One way to name a claim

Topic: Clients and sign-in

Five bugs had one cause. A claim's name was read by three pieces of code: dots for the flags and `revoke`, a JSON pointer for `--setting`, and any case for `request.jwt.claim.NAME`.
A name that finds nothing looks like a token without that claim, so each slip failed open and in silence.

`claimpath.Path` now serves all of them. It follows both spellings, and refuses what only another syntax means: a leading `.` or `$`, brackets, quotes and arrows.

## What was weighed

| Question | Options | Chosen, and why |
|---|---|---|
| Two spellings, or one | Pointers only; dots only; both | Both. Each is in the released manual, and revocations on disk have dots. A slash in a name also leads into an object, since `app_metadata/role` cannot be told from a key with a slash, and so cannot be refused. |
| A dotted name in `--setting` | List all readings in the plan; walk the token | Walk the token. A URL has up to 32 readings. The plan's list of claims that it reads gets each possible first key, so a refresh still resets when it must. |
| A claim called `Sub` | Refuse the token; prefix every spelling; never read it as `sub` | The last. A refusal would lock out the users of providers that send `Role` for their own purposes. Prefixing cannot mend `Iss`. |
| The issuer's own `role` | Keep a second copy of all claims; keep one only if the role differs | Only if it differs, so most connections cost no more memory. |
| How widely a revocation matches | As the flags do; as widely as any policy could read | Widely: keys in any case, objects inside lists, and `7.0` for `7`. Matching too much costs a new sign-in, and too little leaves a user in. |

Values are still compared as text. A UUID in capitals does not match one in small letters, though a policy's cast takes them for equal.

`TestWhateverAPolicyReadsAtAPathRevokesThatToken` generates tokens and paths, reads them with the policies' own functions, and requires that a revocation of what they read refuses the token.

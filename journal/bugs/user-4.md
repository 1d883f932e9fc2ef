# --leave-out silently left tables in

**How it showed.** `'public.cards, public.tokens'`, `public."ApiKey"`, `public.Cards` and a trailing CR were accepted, and the table was published.
`--roles 'anon, authenticated'` refused every signed-in user.

**Cause.** Items were compared as raw text.

**Fix.** Every flag that is a list is trimmed. A pattern matches letter for letter and as SQL reads it. The setup lists what each matches, and warns
of one that matches nothing.

**Cost.** `public.Cards` leaves out both `cards` and `"Cards"`.

**Test.** `TestLeaveOutReadsNamesAsTheyAreUsuallyWritten` and `TestListsAreTrimmed`.

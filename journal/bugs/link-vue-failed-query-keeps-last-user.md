# In Vue, a query's function that threw left the last user's rows live

**Found by** a tester of the clients (a model).

**How it showed.** Bob signed in after Ann, and had no region yet, so `sql` threw. His screen kept her rows as `live`, and went on getting her new ones.

**Cause.** A `computed` that throws keeps its last value. That was the source of Ann's client, and nothing stopped watching it. A client's ref that turned `null` did the same.

**Fix.** Both hooks catch inside their `computed`, and give the error as the result. React and Svelte let the throw end the render, and keep nothing. There is no cost.

**Test.** "Vue shows an error, and not the last user's rows, if the query or the client fails for the next".

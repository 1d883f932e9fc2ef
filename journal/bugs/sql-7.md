# Planning, or one call, ran far past the limit

**How it showed.** A chain of 4,000 named windows took 15 s to plan. `strpos` with a crafted needle, a running `stddev` over one huge number and `@>` on huge numbers never ended.

**Cause.** Each window was completed anew through its whole chain. Go's search is quadratic if its hash collides. Window functions had no meter, and `@>` counted a comparison of any size as one step.

**Fix.** Each window is completed once. Needles over 32 bytes are found by Knuth, Morris and Pratt. Window functions charge the meter for each input and result, and `@>` counts bytes.

**Cost.** Four bytes for each byte of a long needle, and two calls of the meter for each row of a window.

**Test.** `TestChainOfNamedWindows`, `TestSearchEndsWhateverTheHash`, `TestWindowFunctionStopsWhenItsWorkIsRefused` and `TestCostlyCallsAreRefused`.

# Headings of empty results filled a node

**How it showed.** 40 resumes of 1,000 empty results, with 1,600 long column names, took a node past 3 GiB. Found by a tester of the gateway (a model).

**Cause.** Only rows could be left for later, and no limit counted a heading.

**Fix.** Past 128 KiB of a step, a heading is left for later too, as a reference to the plan's columns. Headings count when a congested node decides what may start.

**Cost.** None that a client sees.

**Test.** `TestLittleOfAStepIsEncodedAtOnceWhateverMakesItLarge`.

# One cast of a long array held a core for 15 s

**Found by** a tester of live windows (a model), on a real node.

**How it showed.** A visitor cast a million copies of `'5e-324'` to `float8[]`. That was one call, which never paused, so with a visitor for each core another user waited 15 to 20 s for a first result.

**Causes.** The meter is read between calls, and a cast of an array was one call. Go also reads a number that is too small for all of a float's bits, or hard to round, by shifting decimal digits, which took 15 µs.

**Fix.** A long array is converted 64 elements at a time, with a look at the meter between them, whatever its types. A number with three digits of exponent is read by one division of big integers, in 1 µs.
That also covers the readers that have no meter: parameters, JSON paths and geometries.

We weighed giving every function the meter as an argument. That changes over a thousand signatures, and a function is copied for each style and collation, so a second body beside `Eval` could go stale. A flag cannot.

**Cost.** A number such as `1.5e-300` takes 1 µs to read, where an ordinary one takes 0.1.

**Tests.** `TestACastOfALongArrayLetsOthersWork` and `TestFarFloatsAreReadAsStrconvReadsThem`.

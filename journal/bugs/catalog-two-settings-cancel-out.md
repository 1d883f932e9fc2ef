# Two first settings cancelled out

**Found** by a tester. A subscriber kept the old search path.

**Cause.** The probe seeded each row's hash with the sum of two OIDs, and joined them by XOR.

**Fix.** The seed is the whole key, in the probe and in the versions.

**Test.** `TestTwoFirstSettingsDoNotCancelOut`.

# After an upgrade on the stand-in, each node orders hidden rows in its own way

**Found by** a tester of the operator's tools. With all upgraded, a view that hides its key gave other rows on each node, and each move was a reset.

**Cause.** The stand-in commits its secret for those orders once. A reader of 0.3.0 logged that catalog without the field, and on the stand-in nobody describes the database again.

**Fix.** The stand-in's document repeats the secret in a field that 0.3.0 hands on and that the stand-in has no use for, and `catalog.Decode` takes it from there.

| option | why not |
|---|---|
| A new reader logs the catalog again | The stream from the stand-in adds nothing of its own, and a checkpoint of 0.3.0 would drop the field again. |
| List it as a setting, like [the other newer keys](ops-upgraded-node-takes-oldest-minor.md) | Queries can read settings, and only nodes may know it. |

**Test.** `TestTheStandInsOrderSecretOutlastsANodeThatKnowsNone`.

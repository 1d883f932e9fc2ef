# A hook in an `Activity` that was shown again had old rows as `live`

**How it showed.** On React 19.2, a component with `useLiveQuery` was hidden by `Activity`, and shown again without a render. It kept the rows that it had had until their next change, beside a hook with newer ones. On 19.3, both hooks had them until React ran its effects, which may be after a paint. A tester (a model) of the clients found both.

**Cause.** React shows what was last rendered, and reads a store only in a later effect. 19.2 does not always read it even then, and the tests ran only on 19.3.

**Fix.** Each hook reads its store in a layout effect, and renders again if that has changed. It also has React read it as soon as it has subscribed.

**Cost.** One more read at each render. The tests install a second React.

**Test.** In `react.test.tsx`, those with "shown again without a render" in their names. `older-react.test.ts` runs that file on 19.2.

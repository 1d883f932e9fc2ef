# A hook in an `Activity` that was shown again had old rows as `live`

**How it showed.** On React 19.2, a component with `useLiveQuery` was hidden by `Activity`, and shown again without a render. It kept the rows that it had had until their next change, beside a hook with newer ones. A tester (a model) of the clients found it.

**Cause.** That version subscribes to a store again, but does not always read it. The tests ran only on 19.3, which does.

**Fix.** Each hook has React read its store as soon as it has subscribed.

**Cost.** The tests install a second React.

**Test.** "a hook that is shown again without a render has no old rows" in `react.test.tsx`. `older-react.test.ts` runs that file on 19.2.

import {
  type App,
  computed,
  getCurrentInstance,
  getCurrentScope,
  type InjectionKey,
  inject,
  type MaybeRefOrGetter,
  markRaw,
  type Plugin,
  provide,
  type Ref,
  shallowRef,
  ssrContextKey,
  toRaw,
  toRef,
  toValue,
  triggerRef,
  watch,
} from "vue";
import type { Client, SubscribeOptions } from "./client.js";
import type { Page, PagesOptions, PagesResult } from "./pages.js";
import type { Query, RowOf } from "./query.js";
import { failedSource, pagesSource, querySource, type Source } from "./sources.js";
import { loading, type Result } from "./subscription.js";

export type { Page };

/** A result as refs, to take apart. The rows are not deeply reactive: one that changes is another object. */
export type ResultRefs<R> = { readonly [Name in keyof R]: Readonly<Ref<R[Name]>> };

type Flat<R> = Pick<R, keyof R>;

const clientKey: InjectionKey<MaybeRefOrGetter<Client>> = Symbol("fanlight");
const appKey: InjectionKey<App> = Symbol("fanlight's app");

/** Gives an app its client: `app.use(fanlight, client)`. With a ref, every query is loading again when that changes. */
export const fanlight: Plugin<[client: MaybeRefOrGetter<Client>]> = (app, client) =>
  app.provide(clientKey, client).provide(appKey, app);

/** Gives the components inside this one a client. */
export const provideClient = (client: MaybeRefOrGetter<Client>): void => provide(clientKey, client);

/** The nearest client. Call it in `setup`. */
export function useClient(): Readonly<Ref<Client>> {
  const client = inject(clientKey, undefined);
  if (!client) throw new Error("no client: want app.use(fanlight, client), or provideClient");
  // A deep ref would wrap the client in a proxy, which private fields do not allow.
  return toRef(() => markRaw(toRaw(toValue(client))));
}

/** Gives a function that reads the source, and makes its caller depend on it. A server's render watches nothing. */
function follow<R>(source: Readonly<Ref<Source<R>>>): () => R {
  const changes = shallowRef({});
  const changed = () => triggerRef(changes);
  const start = () => watch(source, (one, _, onStop) => onStop(one.watch(changed)), { immediate: true });
  const [app, scope] = [inject(appKey, null), getCurrentScope()];
  // A store may be made before its app is rendered, so that only its first reader tells whether this is a server.
  let unsure = app && !getCurrentInstance() && !globalThis.window;
  const startUnlessRendered = () => {
    if (app!.runWithContext(() => inject(ssrContextKey, null))) return;
    if (!scope) start();
    else if (scope.active) scope.run(start);
  };
  // It starts at once, since a setup under Suspense may wait for the rows.
  if (!unsure && !inject(ssrContextKey, null)) start();
  return () => {
    if (unsure) void Promise.resolve().then(startUnlessRendered);
    unsure = false;
    return changes.value && source.value.read();
  };
}

function refs<R>(read: () => R, names: readonly (keyof R)[]): ResultRefs<R> {
  return Object.fromEntries(names.map((name) => [name, toRef(() => read()[name])])) as unknown as ResultRefs<R>;
}

/** A builder has private fields, which no proxy can read. A text stays in its proxy, so that an edit in place is seen. */
function unwrapped<Q>(query: Q): Q {
  return typeof Object(toRaw(query)).sql === "string" ? query : toRaw(query);
}

const noPages = { ...loading, hasMore: false, loadingMore: false, loadMore() {} };

/** A `computed` that throws keeps its last value, which may be the last user's rows. So the throw is the result. */
function orFailed<R extends Result<unknown>>(like: R, make: () => Source<R>): Source<R> {
  try {
    return make();
  } catch (error) {
    return failedSource(like, error);
  }
}

const resultNames = ["rows", "columns", "state", "error"] as const;

/**
 * Keeps a query's result current. Give a function, and it follows the refs that this reads.
 *
 * ```ts
 * const { rows, state } = useLiveQuery(() => sql<Job>`SELECT id, title FROM jobs WHERE region_id = ${props.region}`);
 * ```
 */
export function useLiveQuery<Q extends Query>(
  query: MaybeRefOrGetter<Q | null | undefined | false>,
  options: MaybeRefOrGetter<SubscribeOptions> = {},
): ResultRefs<Flat<Result<RowOf<Q>>>> {
  const client = useClient();
  const source = computed(() =>
    orFailed<Result<unknown>>(loading, () => querySource(client.value, unwrapped(toValue(query)), toValue(options))),
  );
  return refs(follow(source) as () => Result<RowOf<Q>>, resultNames);
}

/** Keeps an endless list current, as React's hook of this name does. It starts again when its first page's query differs. */
export function useLivePages<Row>(
  query: (page: Page<Row>) => Query,
  options: PagesOptions = {},
): ResultRefs<Omit<PagesResult<Row>, "loadMore">> & { readonly loadMore: () => void } {
  const client = useClient();
  const current = computed<[Client | undefined, Source<PagesResult<unknown>>]>((last) => {
    let owner: Client | undefined;
    const source = orFailed<PagesResult<unknown>>(noPages, () => {
      owner = client.value;
      return pagesSource(owner, query, options);
    });
    return source.key && last && last[0] === owner && last[1].key === source.key ? last : [owner, source];
  });
  const read = follow(computed(() => current.value[1])) as () => PagesResult<Row>;
  return { ...refs(read, [...resultNames, "hasMore", "loadingMore"]), loadMore: () => read().loadMore() };
}

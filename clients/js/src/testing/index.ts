// For an application's own tests.

export { type Cluster, type ClusterOptions, startFanlight } from "./cluster.js";
export { type FakeClient, fakeClient } from "./fake.js";

// What the demo takes of the TypeScript client. static/fanlight.js is built from this.

export * from "../../../clients/js/src/index.js";
export { offlineStorage } from "../../../clients/js/src/offline/index.js";

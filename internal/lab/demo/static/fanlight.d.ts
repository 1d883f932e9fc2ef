export * from "../client.js";
